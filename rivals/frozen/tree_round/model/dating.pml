/* How losses are dated, and how the archive joins flights: mote/time/clock.py and drone/coverage.py.
 *
 * The other models take it that no loss is dated too early. This one checks that, with true time as a counter.
 * There are three motes, a quorum is two, and one codeword decodes the watched batch. No rule reads a mote's
 * clock, so the model has none. A mutant that does read one may read anything, as from a clock that is wrong.
 */

#define MOTES 3
#define QUORUM 2
#ifndef FLIGHTS
#define FLIGHTS 3
#endif
#define LOSING 1        /* mote 0 may lose the batch. With one that did not vote, it is a quorum */
#define END_OF_TIME 3
#define UNDATED 7       /* later than any time */
#define NEVER 0

#define IDLE 0
#define JOINED 1
#define VOTED 2
#define LEFT 3

typedef Mote {
    unsigned stage : 2;
    bit holds;
    unsigned created : 3;       /* the timestamp of its codeword */
    unsigned present : 3;       /* the timestamp of the present. Only its order matters, so visits count it up */
    unsigned lost_until : 3;    /* a timestamp */
    unsigned joined_after : 3;  /* a true time */
    bit is_met;                 /* by the flight that is under way */
    byte visit[FLIGHTS + 2]     /* by timestamp: the true time of that visit, or UNDATED if it is not kept */
}

Mote mote[MOTES];
byte now;
bit is_taken;           /* the watched reading */
byte taken_at;
bit is_assigned;
byte votes;
bit is_archived;

byte flights;           /* that have landed */
byte met;
bit is_flying;
bit was_sealed;         /* at the take-off */
byte since, until;      /* the cover of the flight that is under way */
byte covered_until;     /* the latest end of a cover that reaches back to the reading; UNDATED if there is none */

hidden byte t, date;

#define M mote[m]
#define IS_SEALED (MOTES - votes < QUORUM)

/* `Clock.latest_s`: the first visit that is kept, at or after the timestamp. */
inline date_loss(m) {
    date = (M.lost_until == NEVER -> 0 : UNDATED);
    for (t : 1 .. FLIGHTS + 1) {
        date = (date == UNDATED && t >= M.lost_until -> M.visit[t] : date)
    }
}

/* `Clock.visited_s` */
inline date_last_visit(m) {
    date = 0;
    for (t : 1 .. FLIGHTS + 1) { date = (M.visit[t] == UNDATED -> date : M.visit[t]) }
}

/* The flash is as it was before that timestamp, and the boot is a loss. */
inline roll_back(m, to) {
    printf("mote %d is wiped or rolls back\n", m);
    for (t : to .. FLIGHTS + 1) { M.visit[t] = UNDATED }
    M.present = to;
    M.lost_until = to;
    M.holds = false;
    M.created = NEVER;
    M.stage = (M.stage == IDLE -> IDLE : LEFT);
    M.joined_after = 0
}

inline meet(m, guess) {
    printf("at %d, flight %d visits mote %d\n", now, flights, m);
    M.is_met = true;
    met++;
    is_archived = is_archived || M.holds;
    M.visit[M.present] = now;
#ifdef MUTANT_CLOCK_DATES_A_LOSS
    /* The old rule at its best: by the clock, but never before the visit before. */
    if
    :: M.lost_until == M.present && M.present > 1 && guess >= M.visit[M.present - 1] -> M.visit[M.present] = guess
    :: else
    fi;
#endif
    M.present = M.present + (m < LOSING);  /* the others need only their last visit */
    date_loss(m);
    since = (date > since -> date : since);
#if defined(MUTANT_CLOCK_TIMES_A_ROUND)
    until = (M.stage == JOINED && guess < until -> guess : until)
#elif !defined(MUTANT_OPEN_ROUND_IGNORED)
    until = (M.stage == JOINED && M.joined_after < until -> M.joined_after : until)
#endif
}

inline forget_visit(m, which) {
    printf("mote %d forgets a visit\n", m);
#ifdef MUTANT_FORGOTTEN_VISIT_DATES_EARLIER
    M.visit[which] = (which > 1 -> M.visit[which - 1] : UNDATED)
#else
    M.visit[which] = UNDATED
#endif
}

#define ROLL_BACK(to) d_step { m < LOSING && to <= M.present -> roll_back(m, to) }
#define FORGET(which) d_step { m < LOSING && which < M.present -> forget_visit(m, which) }
#define VISIT(guess) d_step { is_flying && !M.is_met && met < QUORUM && guess <= now -> meet(m, guess) }

proctype AtMote(byte m) {
    do
    /* A mote that joins after the assignment is not counted. */
    :: d_step { M.stage == IDLE && !is_assigned -> date_last_visit(m); M.joined_after = date; M.stage = JOINED }
    :: d_step {
        M.stage == JOINED && is_assigned ->
        printf("mote %d votes\n", m);
        M.holds = true; M.created = M.present; M.stage = VOTED; M.joined_after = 0; votes++
    }
    :: d_step {
        m < LOSING && M.holds ->
        printf("mote %d erases the batch\n", m);
        M.lost_until = (M.created > M.lost_until -> M.created : M.lost_until); M.holds = false; M.created = NEVER
    }
    :: ROLL_BACK(1)
    :: ROLL_BACK(2)
    :: ROLL_BACK(3)
    :: FORGET(1)
    :: FORGET(2)
    :: VISIT(0)
#if defined(MUTANT_CLOCK_DATES_A_LOSS) || defined(MUTANT_CLOCK_TIMES_A_ROUND)
    :: VISIT(1)
    :: VISIT(2)
    :: VISIT(3)
#endif
    od
}

/* `CoverChain`. The reading's hour begins as late as it can, which makes it complete most easily. */
#define IS_COMPLETE (is_taken && (since <= taken_at || (covered_until != UNDATED && since <= covered_until)))

/* The goal: the hour stays complete by the chain of flights alone, after a loss that came later than it. */
#define COMPLETE_AFTER_A_LOSS (was_sealed && since > taken_at)

inline land() {
    if
    :: IS_COMPLETE ->
        printf("flight %d covers from %d to %d, and calls the hour complete\n", flights, since, until);
        if
        :: was_sealed && !is_archived -> printf("the batch is sealed and missing, so `complete` is false\n")
        :: else
        fi;
#ifdef GOAL
        assert(!(GOAL));
#else
        assert(!was_sealed || is_archived);
#endif
        covered_until = (covered_until == UNDATED || until > covered_until -> until : covered_until)
    :: else
    fi;
    for (t : 0 .. MOTES - 1) { mote[t].is_met = false }
    flights++; met = 0; since = 0; until = 0; is_flying = false; was_sealed = false
}

init {
    byte m;
    atomic {
        d_step {
            covered_until = UNDATED;
            for (m : 0 .. MOTES - 1) {
                M.present = 1;
                for (t : 0 .. FLIGHTS + 1) { M.visit[t] = UNDATED }
            }
        }
        for (m : 0 .. MOTES - 1) { run AtMote(m) }
    }
    do
    :: d_step { now < END_OF_TIME -> now++ }
    :: d_step { !is_taken -> is_taken = true; taken_at = now }
    /* Dates are whole seconds. The assignment stands for the second or more that a round takes. */
    :: d_step { is_taken && !is_assigned && now < END_OF_TIME -> now++; is_assigned = true; printf("assigned at %d\n", now) }
    :: d_step { !is_flying && flights < FLIGHTS -> is_flying = true; until = now; was_sealed = IS_SEALED }
    :: d_step { met == QUORUM -> land() }
    od
}
