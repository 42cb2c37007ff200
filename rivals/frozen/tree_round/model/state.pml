/* The bounds, and every variable. model/README.md explains the model.
 *
 * There are no clocks. The search picks any one round, and watches one batch of it. That batch is owed
 * for as long as the window begins before its assignment, and the latest such beginning makes the most motes
 * current. So a timestamp is one bit: whether it came after the watched batch was assigned.
 */

#ifndef MOTES
#define MOTES 4
#endif
#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef ROLL_CALLS
#define ROLL_CALLS 0    /* that make a new roster; at most 3 */
#endif
#ifndef RETIREMENTS
#define RETIREMENTS 0
#endif
#ifndef ADDED
#define ADDED 0         /* the last so many motes come after the deployment, and are not on its roster */
#endif
#ifndef CRASHING
#define CRASHING 0      /* the first so many motes may crash, each any number of times */
#endif
#ifndef LOSING
#define LOSING 0        /* and the first so many may be wiped, rolled back or short of room */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 1     /* kept at once for each of the latter; two give abandoned branches */
#endif
#ifndef OVERLAP
#define OVERLAP 0       /* rounds under way at once, step by step; with 0, nothing interrupts a round */
#endif

/* Other switches: OLD_RULES; OBSERVED, GOAL and ONLY_PROMISE_4 (promises.pml); WITHOUT_ASSUMPTION_4
 * (rounds.pml); TELLS_ALL, with which no roll call is cut short; COPIES, with which a mote that may be wiped
 * may also get its first image back; WITHOUT_LIVES, with which the drone cannot tell that; WIPES_ONLY, with
 * which no mote is rolled back; DOUBT; and the mutants of new_rules.pml.
 * Without DOUBT a wiped mote is part of a majority like any other, which only allows more.
 */

#if OVERLAP
#define ROUNDS OVERLAP
#else
#define ROUNDS 1
#endif

#define NO_VOTE 0     /* the name, or serial, on the flash of a mote that never voted */
#define NEW_NAME 255    /* one that no other round has; reduction.pml then makes it small */

/* A mote's stage in its round. */
#define IDLE 0
#define JOINED 1
#define ASSIGNED 2
#define VOTED 3

typedef Flash {
    unsigned version : 2;   /* of its roster */
    bit holds;              /* a codeword of the watched batch */
    bit lost_until;               /* a timestamp */
    bit cleared_boot;       /* a timestamp */
    bit is_in_doubt;        /* of its roster. A rollback is taken to end that, which is the worst case */
    byte last_vote        /* a round's name; under the old rules its serial */
}

typedef Mote {
    /* What is so, whether or not the mote knows. */
    bit is_observed;        /* every mote, unless OBSERVED numbers one */
    bit is_added;
    bit may_crash;
    bit may_lose;
    bit is_retired;
    unsigned rosters : 4;   /* a bit for each version that has it */
    unsigned newest : 2;    /* the highest version that it ever held */
    bit has_relapsed;       /* when it joined its round, it had lost a later roster */
    bit is_excused;         /* the seal allowed for it: it is on that roster, and was not counted */
    bit seen_blind;         /* a flight could have found it current, and without the sealed batch */
    bit has_rebooted;       /* since the watched batch was assigned; kept only for goals */
    bit was_wiped;          /* kept only for goals */
    /* RAM, which a boot clears. */
    unsigned stage : 2;
    bit round;
    bit is_member;          /* in that round, and on its roster */
    bit booted;             /* a timestamp */
    bit missed_until;             /* a timestamp */
    RULES_RAM;
    Flash flash;
    Flash snapshot[SNAPSHOTS]
}

typedef Round {
    bit is_open;
    bit is_assigned;
    bit is_watched;
    unsigned version : 2;
    byte name;
    byte previous;
    byte holders;           /* members that have voted the watched batch */
    byte in_doubt;          /* those of them that are */
    byte witnesses          /* under the old rules, the steady members in the tree */
}

Mote mote[MOTES];
Round rounds[ROUNDS];
byte standing;              /* the drone's newest roster */
byte size[4];               /* of each roster */
byte retired;               /* how many motes are */
bit present;                /* the timestamp of the present */
bit is_sealed;              /* the watched batch */
byte closed_in_time;        /* a bit for each roster that was closed before the watched batch was assigned */
bit is_over;                /* the watched batch cannot seal, or cannot be lost, so the search stops */

/* Scratch, which is no part of a state. */
hidden byte i, j, k, n, slot, in_all, of_roster, gone, closed;
hidden byte blind_that_count, blind_in_flight, is_reached;
hidden byte label[MOTES];   /* for trails: which mote is where, since reduction.pml sorts them */

#define EVERY_MOTE ((1 << MOTES) - 1)
#define M mote[m]
#define WHO label[m]
#define R rounds[r]
#define IS_ON(m, v) (mote[m].rosters >> (v) & 1)
#define FOLLOWS(m, r) (mote[m].flash.last_vote == rounds[r].previous)
#define HAS_STANDING(m) (mote[m].flash.version == standing && IS_ON(m, standing))
#define WITHOUT(m) (~mote[m].rosters & (2 << standing) - 1)    /* the rosters that lack it */

/* The seal's inequality, and a majority. One codeword decodes a batch here, so no holder is blind. */
#define SEALS(r) (size[rounds[r].version] - rounds[r].holders < QUORUM \
                  && 2 * (rounds[r].holders - rounds[r].in_doubt) > size[rounds[r].version])
