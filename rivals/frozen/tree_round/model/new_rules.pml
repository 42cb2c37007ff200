/* The rules of the code as it stands. Each MUTANT_ breaks one, to show that the search would notice.
 *
 * A timestamp is a bit (state.pml), so the later of two is their `||`, and NEVER is 0.
 */

#define RULES_RAM \
    bit is_on_every_roster; /* that can still seal, and it knows this */ \
    bit is_admitted; \
    bit is_first_boot; \
    bit was_admitted;   /* when it sent its subtree report */ \
    bit follows;        /* its vote before this one was in the assignment's `previous` */ \
    unsigned reported : 2;  /* by round; so that the mutant which counts at the report counts nobody twice */ \
    bit suspect_until;          /* a timestamp, which the flash has as lost, and a decision may clear */ \
    bit missed_before;  /* a timestamp */ \
    bit lost_until            /* a timestamp: what the flash has, but for the suspicion */

#include "state.pml"

/* A mote */

inline deploy(m) {
    M.is_first_boot = true;
    M.is_on_every_roster = true
}

inline boot(m) {
    M.is_first_boot = false;
    M.is_on_every_roster = false;
    M.is_admitted = false;
    M.suspect_until = 0;
#ifdef MUTANT_CLEARED_BOOT_IN_RAM
    M.flash.cleared_boot = 0;
#endif
    M.lost_until = M.flash.lost_until;
    M.booted = present;
    M.missed_until = present
}

inline boot_blank(m) {
#if defined(DOUBT) && !defined(MUTANT_WIPED_MOTE_IS_SURE)
    M.flash.is_in_doubt = true;
#endif
#ifdef MUTANT_BLANK_IS_DEPLOYMENT
    deploy(m);
    M.booted = 0;
    M.missed_until = 0
#else
    skip
#endif
}

/* A real device's first image. It is a witness, and suspects its boot like any other. It begins a new life,
 * which vouches for nothing before the drone meets it, and that is now at the earliest.
 */
inline boot_first_image(m) {
    deploy(m);
#ifndef WITHOUT_LIVES
    M.lost_until = present;
    save_state(m);
#endif
#ifdef MUTANT_FIRST_IMAGE_VOUCHES
    M.booted = 0;
    M.missed_until = 0
#endif
}

inline save_state(m) {
    M.flash.lost_until = M.lost_until || M.suspect_until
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
    :: else -> M.is_on_every_roster = false; M.is_admitted = false
    fi;
#ifndef MUTANT_OLD_ROSTER_CLEARS
    M.lost_until = M.lost_until || M.flash.cleared_boot;
    save_state(m);
#endif
#ifdef MUTANT_ANY_ROSTER_ENDS_DOUBT
    M.flash.is_in_doubt = false;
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
    M.lost_until = 1;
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
#define WITNESSES_MIN (QUORUM - 1)
#else
#define WITNESSES_MIN QUORUM
#endif
#ifdef MUTANT_A_QUORUM_BEGINS_A_SURVEY
#define IS_FIRST(r) false
#else
#define IS_FIRST(r) (rounds[r].previous == NO_VOTE)
#endif
#define PROVES_CONTINUITY(r) (rounds[r].witnesses >= WITNESSES_MIN \
                              && (!IS_FIRST(r) || 2 * rounds[r].witnesses > size[rounds[r].version]))

/* The count stops once it is enough, which saves states. */
#define IS_WITNESS_TO(m, r) (mote[m].is_member && mote[m].is_on_every_roster && FOLLOWS(m, r) \
                             && !PROVES_CONTINUITY(r))

inline send_report(m, r) {
    M.is_member = HAS_ROSTER_OF(m, r) && IS_ON(m, R.version);
    M.was_admitted = M.is_admitted;
#ifdef MUTANT_WITNESSES_BY_REPORT
    R.previous = (R.witnesses -> R.previous : M.flash.last_vote);
    if
    :: IS_WITNESS_TO(m, r) && !(M.reported >> r & 1) -> R.witnesses++; M.reported = M.reported | 1 << r
    :: else
    fi
#endif
}

inline assign(m, r) {
    R.name = NEW_NAME;
#ifdef MUTANT_WITNESSES_BY_REPORT
    for (i : 0 .. MOTES - 1) { mote[i].reported = mote[i].reported & ~(1 << r) }
#else
    R.previous = M.flash.last_vote
#endif
}

inline take_assignment(m, r) {
#ifdef MUTANT_MEMBER_BY_REPORT
    skip
#else
    M.is_member = M.is_member && HAS_ROSTER_OF(m, r)
#endif
}

#define MAY_VOTE(r) true

inline note_vote(m, r, stored) {
    M.follows = FOLLOWS(m, r);
#ifndef MUTANT_WITNESSES_BY_REPORT
    R.witnesses = R.witnesses + IS_WITNESS_TO(m, r);
#endif
    M.missed_before = M.missed_until || !stored;
    M.missed_until = present;
    M.lost_until = M.lost_until || M.suspect_until;
    M.suspect_until = M.booted;
    M.booted = 0;
    M.is_on_every_roster = M.is_on_every_roster || (M.was_admitted && M.is_member && HAS_ROSTER_OF(m, r));
    M.was_admitted = false;
    M.flash.last_vote = R.name;
    save_state(m)
}

/* Where first images may be copies, a round that passes for the first says nothing of a flash that has run. */
#if defined(COPIES) && !defined(MUTANT_FIRST_ROUND_CLEARS_ANY_BOOT)
#define MAY_CLEAR(m, r) (rounds[r].previous != NO_VOTE || mote[m].is_first_boot)
#else
#define MAY_CLEAR(m, r) true
#endif

inline confirm_continuity(m, r) {
    if
    :: M.flash.version <= R.version ->
        M.is_on_every_roster = M.is_on_every_roster || M.is_member;
        M.missed_until = (M.follows -> M.missed_before : M.missed_until);
        if
        :: M.follows && M.suspect_until && MAY_CLEAR(m, r) -> M.flash.cleared_boot = 1; M.suspect_until = 0; save_state(m)
        :: else
        fi
    :: else
    fi
}

/* What only the round needed. A suspicion that it did not clear is never cleared. */
inline forget_round(m) {
    M.lost_until = M.lost_until || M.suspect_until;
    M.suspect_until = 0;
    M.was_admitted = false;
    M.follows = false;
    M.missed_before = 0
}

inline forget_timestamps(m) {
    M.flash.lost_until = 0; M.lost_until = 0; M.suspect_until = 0; M.booted = 0; M.flash.cleared_boot = 0;
    M.missed_until = 0; M.missed_before = 0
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
                      && !(mote[m].is_first_boot && mote[m].is_on_every_roster))   /* which needs none */

inline admit(m) {
    M.is_admitted = true;
    M.flash.cleared_boot = 0
}

/* The drone says which roster is the newest, also while an older one is open. */
inline end_doubt(m) {
    M.flash.is_in_doubt = M.flash.is_in_doubt && M.flash.version != standing
}

#define HAS_LOST(m) (mote[m].lost_until || mote[m].suspect_until || mote[m].booted)
#define HAS_MISSED(m) (!mote[m].is_on_every_roster || mote[m].missed_until)
#ifdef MUTANT_ADDED_WAS_DEPLOYED
#define WAS_OFF(m) (WITHOUT(m) & ~closed_in_time & ~mote[m].is_added)
#else
#define WAS_OFF(m) (WITHOUT(m) & ~closed_in_time)
#endif
#define IS_CURRENT(m) (HAS_STANDING(m) && !HAS_LOST(m) && !(WAS_OFF(m) && HAS_MISSED(m)))
