/* The rules of the code as it stands. Each MUTANT_ breaks one, to show that the search would notice.
 *
 * A moment is a bit (state.pml), so the later of two is their `||`, and NEVER is 0.
 */

#define RULES_RAM \
    bit is_witness; \
    bit is_admitted; \
    bit is_first_boot; \
    bit was_admitted;   /* when it gave its census */ \
    bit follows;        /* its pledge before this one was in the plan's `previous` */ \
    unsigned reported : 2;  /* by round; so that the mutant which counts at the census counts nobody twice */ \
    bit doubt;          /* a moment, which the flash has as lost, and a verdict may lift */ \
    bit missed_before;  /* a moment */ \
    bit lost            /* a moment: what the flash has, but for the doubt */

#include "state.pml"

/* A mote */

inline deploy(m) {
    M.is_first_boot = true;
    M.is_witness = true
}

inline boot(m) {
    M.is_first_boot = false;
    M.is_witness = false;
    M.is_admitted = false;
    M.doubt = 0;
#ifdef MUTANT_VOUCHED_BOOT_IN_RAM
    M.flash.vouched_boot = 0;
#endif
    M.lost = M.flash.lost;
    M.booted = present;
    M.missed = present
}

inline boot_blank(m) {
#ifdef MUTANT_BLANK_IS_DEPLOYMENT
    deploy(m);
    M.booted = 0;
    M.missed = 0
#else
    skip
#endif
}

inline save_state(m) {
    M.flash.lost = M.lost || M.doubt
}

#ifdef MUTANT_SKIPS_IGNORED
#define IS_NEXT(m, v) true
#else
#define IS_NEXT(m, v) (v == mote[m].flash.version + 1)
#endif
#ifdef MUTANT_WITNESS_OUTLASTS_ROLLBACK
#define IS_NEWS(m) true
#else
/* It cannot have held the new roster before. */
#define IS_NEWS(m) (mote[m].is_first_boot || mote[m].is_admitted)
#endif

inline adopt(m, v) {
    if
    :: IS_NEXT(m, v) && IS_ON(m, M.flash.version) && IS_ON(m, v) && IS_NEWS(m)
    :: else -> M.is_witness = false; M.is_admitted = false
    fi;
#ifndef MUTANT_OLD_ROSTER_VOUCHES
    M.lost = M.lost || M.flash.vouched_boot;
    save_state(m);
#endif
    M.flash.version = v
}

/* The horizon is saved first. A power cut before the erase only leaves more on flash, so this is one step. */
inline erase(m) {
    M.flash.holds = false;
#ifdef MUTANT_ERASE_FIRST
    printf("  the power fails before it saves its horizon\n");
    reboot(m)
#else
    M.lost = 1;
    save_state(m)
#endif
}

/* A mote in a round */

#ifdef MUTANT_JOINS_OLD_ROUNDS
#define MAY_JOIN(m, v) true
#else
#define MAY_JOIN(m, v) (mote[m].flash.version <= v)
#endif
#define HAS_ROSTER_OF(m, r) (mote[m].flash.version == rounds[r].version)

#ifdef MUTANT_ONE_WITNESS_FEWER
#define FEWEST_WITNESSES (QUORUM - 1)
#else
#define FEWEST_WITNESSES QUORUM
#endif
#define IS_VOUCHED(r) (rounds[r].witnesses >= FEWEST_WITNESSES)

/* The count stops once it is enough, which saves states. */
#define IS_WITNESS_TO(m, r) (mote[m].is_member && mote[m].is_witness && FOLLOWS(m, r) && !IS_VOUCHED(r))

inline give_census(m, r) {
    M.is_member = HAS_ROSTER_OF(m, r) && IS_ON(m, R.version);
    M.was_admitted = M.is_admitted;
#ifdef MUTANT_CENSUS_WITNESSES
    R.previous = (R.witnesses -> R.previous : M.flash.last_pledge);
    if
    :: IS_WITNESS_TO(m, r) && !(M.reported >> r & 1) -> R.witnesses++; M.reported = M.reported | 1 << r
    :: else
    fi
#endif
}

inline plan(m, r) {
    R.name = NEW_NAME;
#ifdef MUTANT_CENSUS_WITNESSES
    for (i : 0 .. MOTES - 1) { mote[i].reported = mote[i].reported & ~(1 << r) }
#else
    R.previous = M.flash.last_pledge
#endif
}

inline take_seat(m, r) {
#ifdef MUTANT_MEMBER_BY_CENSUS
    skip
#else
    M.is_member = M.is_member && HAS_ROSTER_OF(m, r)
#endif
}

#define MAY_PLEDGE(r) true

inline pledge(m, r, stored) {
    M.follows = FOLLOWS(m, r);
#ifndef MUTANT_CENSUS_WITNESSES
    R.witnesses = R.witnesses + IS_WITNESS_TO(m, r);
#endif
    M.missed_before = M.missed || !stored;
    M.missed = present;
    M.lost = M.lost || M.doubt;
    M.doubt = M.booted;
    M.booted = 0;
    M.is_witness = M.is_witness || (M.was_admitted && M.is_member && HAS_ROSTER_OF(m, r));
    M.was_admitted = false;
    M.flash.last_pledge = R.name;
    save_state(m)
}

inline vouch(m, r) {
    if
    :: M.flash.version <= R.version ->
        M.is_witness = M.is_witness || M.is_member;
        M.missed = (M.follows -> M.missed_before : M.missed);
        if
        :: M.follows && M.doubt -> M.flash.vouched_boot = 1; M.doubt = 0; save_state(m)
        :: else
        fi
    :: else
    fi
}

/* What only the round needed. A doubt that it did not lift is never lifted. */
inline forget_round(m) {
    M.lost = M.lost || M.doubt;
    M.doubt = 0;
    M.was_admitted = false;
    M.follows = false;
    M.missed_before = 0
}

inline forget_moments(m) {
    M.flash.lost = 0; M.lost = 0; M.doubt = 0; M.booted = 0; M.flash.vouched_boot = 0;
    M.missed = 0; M.missed_before = 0
}

/* The drone. It hears of each adoption, and admits each mote, as soon as it may. */

#define ROLL_CALL_STANDS (2 * of_roster > size[standing] - gone && in_all >= QUORUM)

inline find_closed() {
    closed = 0;
    for (j : 0 .. standing - 1) {
        gone = 0;
        for (i : 0 .. MOTES - 1) { gone = gone + (IS_ON(i, j) && (mote[i].newest > j || mote[i].is_retired)) }
#ifdef MUTANT_NO_CLOSURE
        gone = size[j];
#endif
        closed = closed | (2 * (size[j] - gone) <= size[j]) << j
    }
}

#define MAY_ADMIT(m) (HAS_STANDING(m) && (WITHOUT(m) & ~closed) == 0 && !mote[m].is_admitted \
                      && !(mote[m].is_first_boot && mote[m].is_witness))   /* to which it means nothing */

inline admit(m) {
    M.is_admitted = true;
    M.flash.vouched_boot = 0
}

#define HAS_LOST(m) (mote[m].lost || mote[m].doubt || mote[m].booted)
#define HAS_MISSED(m) (!mote[m].is_witness || mote[m].missed)
#define WAS_OFF(m) (WITHOUT(m) & ~closed_in_time)
#define IS_CURRENT(m) (HAS_STANDING(m) && !HAS_LOST(m) && !(WAS_OFF(m) && HAS_MISSED(m)))
