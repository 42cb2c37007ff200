/* The verdict from motes that stayed up (drone/witnesses.py), and the proofs of continuity that it rests on
 * (mote/repair/freshness.py).
 *
 * Rounds are assigned in order, and each names any earlier one as its `previous`, or none. A mote reports before
 * the assignment that it votes on, so its votes ascend. It may miss any round and any decision, which covers
 * partitions and frozen motes. One round, X, is watched, so a time is one bit: whether X had been assigned.
 * Mote 0 is the witness. The drone's second one only guards against a captured mote.
 *
 * A roll call writes off the last mote. A flight is one step, and a vote that follows it is left to dating.pml.
 */

#ifndef MOTES
#define MOTES 3
#endif
#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef OVERLAP /* votes and decisions may come after later rounds have been assigned */
#define OVERLAP 0
#endif
#ifndef FAULTY /* the last mote that may reboot, be rolled back, be wiped or be a copy, any number of times */
#define FAULTY 2
#endif
#ifndef ROLL_CALLS
#define ROLL_CALLS 0
#endif

#if defined(MUTANT_FIRST_BOOT_IS_NEWS) || defined(GOAL_OTHERS_RESTART)
#define TELLS_BOOTS 1
#else
#define TELLS_BOOTS 0
#endif

#define MEMBERS(r) (MOTES - (r))
#define IS_ON(m, r) ((m) < MEMBERS(r))

typedef Round { byte previous, roster, witnesses };
Round rounds[ROUNDS + 1];
byte assigned, watched, voters, standing;

byte true_vote[MOTES]; /* the last in its true history */
byte last_vote[MOTES]; /* on its flash */
byte roster[MOTES];
bit has_voted[MOTES], is_on_every_roster[MOTES], is_first_boot[MOTES], is_admitted[MOTES];
bit was_counted[MOTES]; /* in the round whose decision it awaits */
bit missed, holds_x;    /* of the witness */
bit mends;              /* a proof in the round of its last vote would take `missed` back */

hidden byte mote, count, is_counted;

#define IS_SEALED (watched && MEMBERS(rounds[watched].roster) - voters < QUORUM && \
                   2 * voters > MEMBERS(rounds[watched].roster))
#ifdef MUTANT_ONE_WITNESS_FEWER
#define NEEDED (QUORUM - 1)
#else
#define NEEDED QUORUM
#endif
#define PROVES(s) (rounds[s].witnesses >= NEEDED && \
                   (rounds[s].previous || 2 * rounds[s].witnesses > MEMBERS(rounds[s].roster)))
#define IS_RUNNING(s) ((s) && (s) <= assigned && (OVERLAP || (s) == assigned))

inline assign(before, version, is_x) {
    if
    :: !OVERLAP ->
        rounds[assigned].previous = 0;
        rounds[assigned].witnesses = 0;
        rounds[assigned].roster = (assigned == watched -> rounds[assigned].roster : 0);
        mends = 0;
        for (mote : 0 .. MOTES - 1) { was_counted[mote] = 0 }
    :: else
    fi;
    assigned++;
    rounds[assigned].previous = before;
    rounds[assigned].roster = version;
    watched = (is_x -> assigned : watched);
    printf("round %d follows %d under roster %d, and X is %d\n", assigned, before, version, watched)
}

inline vote(m, s) {
    printf("mote %d votes in round %d\n", m, s);
    is_counted = roster[m] == rounds[s].roster && IS_ON(m, roster[m]);
    rounds[s].witnesses = rounds[s].witnesses +
        (is_counted && is_on_every_roster[m] && last_vote[m] == rounds[s].previous);
    voters = voters + (is_counted && s == watched);
    if
    :: m == 0 ->
        mends = watched && !missed && last_vote[m] == rounds[s].previous;
#ifndef MUTANT_FIRST_ROUND_PROVES
        mends = mends && rounds[s].previous;
#endif
        missed = watched > 0;
        holds_x = holds_x || s == watched
    :: else
    fi;
    true_vote[m] = s;
    last_vote[m] = s;
    has_voted[m] = 1;
    is_on_every_roster[m] = is_on_every_roster[m] || (is_admitted[m] && is_counted);
    was_counted[m] = is_counted && !is_on_every_roster[m]
}

inline hear_proof(m) {
    printf("mote %d hears round %d prove continuity\n", m, last_vote[m]);
    is_on_every_roster[m] = is_on_every_roster[m] || was_counted[m];
    was_counted[m] = 0;
    if
    :: m == 0 -> missed = missed && !mends; mends = 0
    :: else
    fi
}

/* Only the witness's last vote counts after a boot, and only for itself. */
inline boot(m, is_copy, version, vote_on_flash) {
    if
    :: is_copy -> printf("mote %d is set up from a copy\n", m)
    :: else -> printf("mote %d boots with roster %d\n", m, version)
    fi;
    last_vote[m] = vote_on_flash;
    roster[m] = version;
    has_voted[m] = 0;
    was_counted[m] = 0;
    is_admitted[m] = 0;
    is_first_boot[m] = is_copy && TELLS_BOOTS;
#ifdef MUTANT_BOOT_KEEPS_STANDING
    is_on_every_roster[m] = 1;
#else
    is_on_every_roster[m] = is_copy;
#endif
    if
    :: m == 0 -> missed = watched > 0; mends = 0; holds_x = 0
    :: else
    fi
}

#ifdef MUTANT_FIRST_BOOT_IS_NEWS
#define IS_NEWS(m) (is_admitted[m] || is_first_boot[m])
#else
#define IS_NEWS(m) is_admitted[m]
#endif

inline adopt(m) {
    printf("mote %d adopts roster 1\n", m);
    roster[m] = 1;
    is_on_every_roster[m] = is_on_every_roster[m] && IS_NEWS(m) && IS_ON(m, 1);
    is_admitted[m] = is_admitted[m] && is_on_every_roster[m]
}

#ifdef MUTANT_VOTE_ON_FLASH_COUNTS
#define NAMES_A_VOTE(m) last_vote[m]
#else
#define NAMES_A_VOTE(m) (has_voted[m] && is_on_every_roster[m])
#endif
#define COUNTS(m) (NAMES_A_VOTE(m) && roster[m] == standing && IS_ON(m, standing))

inline fly() {
    count = 0;
    for (mote : 0 .. MOTES - 1) {
#ifdef MUTANT_ANY_LAST_VOTE
        count = count + COUNTS(mote)
#else
        count = count + (COUNTS(mote) && last_vote[mote] == last_vote[0])
#endif
    }
    if
#ifdef GOAL_OTHERS_RESTART
    :: count >= QUORUM && holds_x && !is_first_boot[1] && !is_first_boot[2] -> assert(false)
#else
    :: count >= QUORUM && !holds_x -> printf("`complete` is false\n"); assert(false)
#endif
    :: else
    fi
}

#define ASSIGN(before, version, is_x) \
    :: d_step { assigned < ROUNDS && before <= assigned && version <= standing && !(is_x && watched) -> \
                assign(before, version, is_x) }
#define ASSIGNS(before) ASSIGN(before, 0, 0) ASSIGN(before, 0, 1) ASSIGN(before, 1, 0) ASSIGN(before, 1, 1)

#define VOTE(m, s) \
    :: d_step { IS_RUNNING(s) && true_vote[m] < s && roster[m] <= rounds[s].roster -> vote(m, s) }
#if defined(MUTANT_VOTE_ON_FLASH_COUNTS) || defined(MUTANT_BOOT_KEEPS_STANDING)
#define KEEPS(m) true
#else
#define KEEPS(m) (m == 0)
#endif
#define BOOT(m, s) \
    :: d_step { m <= FAULTY && s <= true_vote[m] && (s == 0 || KEEPS(m)) -> boot(m, 0, 0, s) } \
    :: d_step { m <= FAULTY && s <= true_vote[m] && (s == 0 || KEEPS(m)) && standing -> boot(m, 0, 1, s) }

#define MOTE(m) \
    VOTE(m, 1) VOTE(m, 2) VOTE(m, 3) VOTE(m, 4) \
    BOOT(m, 0) BOOT(m, 1) BOOT(m, 2) BOOT(m, 3) BOOT(m, 4) \
    :: d_step { m <= FAULTY -> boot(m, 1, 0, 0) } \
    :: d_step { has_voted[m] && IS_RUNNING(last_vote[m]) && PROVES(last_vote[m]) && \
                roster[m] <= rounds[last_vote[m]].roster -> hear_proof(m) } \
    :: d_step { roster[m] == standing && IS_ON(m, standing) -> \
                printf("mote %d is admitted\n", m); is_admitted[m] = 1 } \
    :: d_step { roster[m] < standing -> adopt(m) }

/* No search goes on once the witness can no longer vouch for X falsely, or X can no longer seal. */
#ifdef GOAL_OTHERS_RESTART
#define IS_OPEN true
#else
#define IS_OPEN (!holds_x && (!missed || mends) && (!watched || IS_RUNNING(watched) || IS_SEALED))
#endif

active proctype world() provided (IS_OPEN) {
    d_step {
        for (mote : 0 .. MOTES - 1) {
            is_first_boot[mote] = TELLS_BOOTS;
            is_on_every_roster[mote] = 1
        }
    }
    do
    ASSIGNS(0) ASSIGNS(1) ASSIGNS(2) ASSIGNS(3)
    MOTE(0) MOTE(1) MOTE(2)
#if MOTES > 3
    MOTE(3)
#endif
    :: d_step { standing < ROLL_CALLS -> standing = 1; printf("a roll call makes roster 1\n") }
    :: d_step { IS_SEALED && COUNTS(0) && !missed -> fly() }
    od
}
