/* The rules of the code as it stands. Each MUTANT_ breaks one, to show that the search would notice. */

#define RULES_RAM \
    bit is_witness;     /* it has been on every roster that can still seal */ \
    bit will_witness;   /* it was admitted before it joined its round */ \
    bit follows;        /* its pledge before this one was in the plan's `previous` */ \
    bit has_reported;   /* for one mutant, so that it counts no mote twice */ \
    bit lost_before; \
    bit missed_before

#include "state.pml"

inline deploy(m) {
    M.is_witness = true
}

inline boot(m) {
    M.is_witness = false;
    M.booted = present;
    M.missed = present
}

inline boot_blank(m) {
#ifdef MUTANT_BLANK_IS_DEPLOYMENT
    M.is_witness = true;
    M.booted = 0;
    M.missed = 0
#else
    M.flash.lost = present
#endif
}

inline adopt(m, v) {
    if
#ifdef MUTANT_SKIPS_IGNORED
    :: IS_ON(m, M.flash.version) && IS_ON(m, v)
#else
    :: IS_ON(m, M.flash.version) && IS_ON(m, v) && v == M.flash.version + 1
#endif
    :: else ->
        M.is_witness = false;
        M.will_witness = false;
        M.is_counted = M.is_counted && M.stage != PLEDGED
    fi;
    M.flash.version = v
}

/* The horizon is written first, so a power cut between the two writes leaves only more on flash. */
inline erase(m) {
    M.flash.holds = false;
#ifdef MUTANT_ERASE_FIRST
    printf("  the power fails before it writes its horizon\n");
    reboot(m)
#else
    M.flash.lost = 1;
    M.lost_before = M.stage == PLEDGED
#endif
}

/* The drone admits every mote that it may, just in time for each census. */
inline join(m, r) {
    find_closed();
    M.will_witness = (!M.is_witness && M.newest == M.flash.version && IS_ON(m, M.flash.version)
        && (WITHOUT(m) & ~closed & (1 << M.flash.version) - 1) == 0);
#ifdef MUTANT_CENSUS_WITNESSES
    R.previous = (R.witnesses -> R.previous : M.flash.last_pledge);
    R.witnesses = R.witnesses + (M.is_witness && !M.has_reported && M.flash.last_pledge == R.previous);
    M.has_reported = true
#endif
}

inline plan(m, r) {
    R.name = NEW_NAME;
#ifdef MUTANT_CENSUS_WITNESSES
    for (i : 0 .. MOTES - 1) { mote[i].has_reported = false }
#else
    R.previous = M.flash.last_pledge
#endif
}

inline take_seat(m, r) {
    M.is_counted = M.flash.version == R.version && IS_ON(m, R.version)
}

#ifdef MUTANT_NEWER_GUESTS_PLEDGE
#define MAY_PLEDGE(m, r) true
#else
#define MAY_PLEDGE(m, r) (mote[m].is_counted || mote[m].flash.version <= rounds[r].version)
#endif

inline pledge(m, r, stored) {
    M.follows = M.flash.last_pledge == R.previous;
#ifndef MUTANT_CENSUS_WITNESSES
    R.witnesses = R.witnesses + (M.is_counted && M.is_witness && M.follows);
#endif
    M.lost_before = M.flash.lost;
    M.missed_before = M.missed || !stored;
    M.flash.lost = M.flash.lost || M.booted;
    M.missed = present;
    M.flash.last_pledge = R.name;
    M.is_witness = M.is_witness || M.will_witness;
    M.will_witness = false;
    M.is_counted = M.is_counted && M.flash.version == R.version;
    M.booted = 0
}

#define IS_VOUCHED(r) (rounds[r].witnesses >= QUORUM)

inline hear_verdict(m) {
    if
    :: M.follows ->
#ifdef MUTANT_GUESTS_VOUCHED
        M.flash.lost = M.lost_before;
#else
        M.flash.lost = (M.is_counted -> M.lost_before : M.flash.lost);
#endif
        M.missed = M.missed_before
    :: else
    fi;
    M.is_witness = M.is_witness || M.is_counted
}

inline forget_round(m) {
    M.will_witness = false;
    M.follows = false;
    M.lost_before = 0;
    M.missed_before = 0
}

inline forget_moments(m) {
    M.flash.lost = 0;
    M.booted = 0;
    M.missed = 0;
    M.lost_before = 0;
    M.missed_before = 0
}

/* The drone. */

#define ROLL_CALL_STANDS (2 * of_roster > size[standing] - gone && in_all >= QUORUM)

/* Sets `closed`. The drone learns of each adoption at once here: to learn later only makes it warier. */
inline find_closed() {
    closed = 0;
    for (j : 0 .. standing - 1) {
        gone = 0;
        for (i : 0 .. MOTES - 1) {
            gone = gone + (IS_ON(i, j) && (mote[i].newest > j || mote[i].is_retired))
        }
#ifdef MUTANT_NO_CLOSURE
        gone = size[j];
#endif
        closed = closed | (2 * (size[j] - gone) <= size[j]) << j
    }
}

#define IS_CURRENT(m) (HAS_STANDING(m) && !mote[m].flash.lost && !mote[m].booted \
                       && ((WITHOUT(m) & ~closed_in_time) == 0 || (mote[m].is_witness && !mote[m].missed)))
