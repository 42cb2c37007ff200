/* The order of votes (journal/page-round.md): though pages overlap, a mote casts them in the order in which their
 * waves were called, over all its boots. verdicts.pml rests on that. A mote votes if it was early and has not
 * voted since it joined, or if the offer names this boot's last vote. With VISITS, the second wave that it votes
 * in after the drone's visit must have been called after that.
 *
 * One mote reports to a relay, and that to the owner of each wave. Messages stay on the air for ever, and may be
 * heard at any time, or never. The mote and the relay may forget a wave at any time, as at a boot, and join it
 * again under a new nonce. An owner *calls* its wave once, when it closes the page, and may name any wave
 * that has been called by then. An offer echoes the nonce and number of the last report that came before the
 * call. The relay makes two reports under each nonce, and notes at each what it has had from the mote.
 */

#ifndef WAVES
#define WAVES 2
#endif
#ifndef JOINS /* of one wave, by the mote and by the relay */
#define JOINS 2
#endif

#ifndef VISITS /* 0 or 1 */
#define VISITS 0
#endif

#ifndef ECHOES /* reports at which the relay notes its child. A later one echoes what the last of those did */
#define ECHOES 2
#endif
#ifndef FAILS /* the flash may refuse a share for which the mote has taken its turn */
#define FAILS 0
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define NONE 7

typedef Wave {
    /* The mote */
    unsigned joins : 2;       /* the last is its nonce, and it has reported under each */
    bit is_joined;
    bit has_voted_since;      /* it joined */
    bit visits_at_join;
    /* The relay */
    unsigned relay_joins : 2;
    unsigned numbered : 2;    /* its reports under this nonce */
    unsigned child : 2;       /* the nonce of the mote's last report, or 0 */
    unsigned child_at_1 : 2;  /* that, when it began each of its own */
    unsigned child_at_2 : 2;
    unsigned reports : 4;     /* on the air, a bit for each nonce and number */
    unsigned offers : 3;      /* likewise, by the nonce that they echo */
    /* The owner */
    unsigned echo : 3;        /* of the relay's report, or 0 */
    bit is_after_visit;       /* its call. No part of the protocol */
    unsigned called : 2;      /* its place among the calls, or 0 */
    unsigned names : 3        /* waves that were called before it */
}

Wave wave[WAVES];
byte calls, called_waves;
byte last = NONE;  /* the wave of the mote's last vote in this boot */
byte latest;       /* no part of the protocol: the latest call for which it has ever voted */
bit visits, visits_before_vote, visits_before_call; /* in this boot; before its last vote; before that one's call */
bit was_visited, has_voted_since_visit;             /* no part of the protocol */

hidden byte i;

#define W wave[w]

#ifdef MUTANT_OFFER_HAS_NO_NONCE
#define IS_EARLY(w) (wave[w].offers != 0)
#else
#define IS_EARLY(w) HAS(wave[w].offers, wave[w].joins)
#endif
#define REPORT(nonce, number) (2 * (nonce) + (number) - 2)
#ifdef MUTANT_ECHO_HAS_NO_NONCE
#define IS_ECHOED(w, number) (wave[w].echo == REPORT(1, number) || wave[w].echo == REPORT(2, number))
#else
#define IS_ECHOED(w, number) (wave[w].echo == REPORT(wave[w].relay_joins, number))
#endif
#ifdef MUTANT_ECHO_HAS_NO_NUMBER
#define EARLY_CHILD(w) (IS_ECHOED(w, 1) || IS_ECHOED(w, 2) -> wave[w].child : 0)
#elif ECHOES == 1
#define EARLY_CHILD(w) (IS_ECHOED(w, 1) || IS_ECHOED(w, 2) -> wave[w].child_at_1 : 0)
#else
#define EARLY_CHILD(w) (IS_ECHOED(w, 1) -> wave[w].child_at_1 : (IS_ECHOED(w, 2) -> wave[w].child_at_2 : 0))
#endif
#ifdef MUTANT_OWNER_TAKES_LATE_REPORTS
#define OWNER_TAKES_EARLY(w) true
#else
#define OWNER_TAKES_EARLY(w) (!wave[w].called)
#endif
#ifdef MUTANT_OVERLAP_IS_IGNORED
#define HAS_NOT_VOTED(w) true
#else
#define HAS_NOT_VOTED(w) (!wave[w].has_voted_since)
#endif
#ifdef MUTANT_FIRST_VOTE_IS_FREE
#define FOLLOWS_LAST(w) (last == NONE || HAS(wave[w].names, last))
#else
#define FOLLOWS_LAST(w) HAS(wave[w].names, last)
#endif
#define VISITS_THEN(w) (IS_EARLY(w) && wave[w].visits_at_join || visits_before_call)
#ifdef MUTANT_VISITS_ARE_IGNORED
#define FOLLOWS_VISIT(w) true
#else
#define FOLLOWS_VISIT(w) (VISITS_THEN(w) || !visits_before_vote)
#endif
#define IS_IN_ORDER(w) ((IS_EARLY(w) && HAS_NOT_VOTED(w) || wave[w].called && FOLLOWS_LAST(w)) && FOLLOWS_VISIT(w))

inline vote(w) {
    printf("the mote votes in wave %d\n", w);
    if
    :: W.called <= latest -> printf("that is out of order\n"); assert(false)
    :: has_voted_since_visit && !W.is_after_visit -> printf("that is from before the visit\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_OVERLAPPING_VOTES
    assert(!W.has_voted_since);
#endif
#ifdef GOAL_A_LATE_MOTE_VOTES
    assert(IS_EARLY(w));
#endif
    latest = W.called;
    has_voted_since_visit = was_visited;
    take_turn(w)
}

inline take_turn(w) {
    last = w;
    visits_before_call = VISITS_THEN(w);
    visits_before_vote = visits;
    W.is_joined = 0;
    for (i : 0 .. WAVES - 1) { wave[i].has_voted_since = wave[i].is_joined }
    skip
}

inline reboot() {
    printf("the mote reboots\n");
    last = NONE;
    visits = 0; visits_before_vote = 0; visits_before_call = 0;
    for (i : 0 .. WAVES - 1) { wave[i].is_joined = 0; wave[i].has_voted_since = 0 }
    skip
}

inline call(w, named) {
    printf("wave %d is called\n", w);
    calls++;
    W.called = calls;
    W.is_after_visit = was_visited;
    W.names = named;
    called_waves = called_waves | BIT(w)
}

inline join_relay(w) {
    printf("the relay joins wave %d\n", w);
    W.relay_joins++;
    W.numbered = 0;
    W.child = 0;
    W.child_at_1 = 0;
    W.child_at_2 = 0
}

inline report(w) {
    W.numbered++;
#ifdef MUTANT_LAST_ECHO_IS_NOTED_AGAIN
    W.child_at_1 = W.child;
#endif
    W.child_at_1 = (W.numbered == 1 -> W.child : W.child_at_1);
    W.child_at_2 = (W.numbered == 2 && ECHOES > 1 -> W.child : 0);
    W.reports = W.reports | BIT(REPORT(W.relay_joins, W.numbered) - 1)
}

/* A relay that goes to another parent keeps its nonce and its numbers, which changes nothing here. */
#ifdef MUTANT_NEW_PARENT_RESTARTS_THE_NUMBERS
#define RENUMBERS true
#else
#define RENUMBERS false
#endif

#define FROM_MOTE(w, nonce) :: d_step { nonce <= wave[w].joins && wave[w].relay_joins -> wave[w].child = nonce }
#define FROM_RELAY(w, n) :: d_step { HAS(wave[w].reports, n - 1) && OWNER_TAKES_EARLY(w) -> wave[w].echo = n }

#define WAVE(w) \
    FROM_MOTE(w, 1) FROM_MOTE(w, 2) FROM_RELAY(w, 1) FROM_RELAY(w, 2) FROM_RELAY(w, 3) FROM_RELAY(w, 4) \
    :: d_step { wave[w].joins < JOINS -> printf("the mote joins wave %d\n", w); \
                wave[w].joins++; wave[w].is_joined = 1; wave[w].has_voted_since = 0; wave[w].visits_at_join = visits } \
    :: d_step { wave[w].relay_joins < JOINS -> join_relay(w) } \
    :: d_step { wave[w].relay_joins && wave[w].numbered < 2 -> report(w) } \
    :: d_step { RENUMBERS -> wave[w].numbered = 0 } \
    :: d_step { !wave[w].called -> call(w, 0) } \
    :: d_step { !wave[w].called -> call(w, called_waves) } \
    :: d_step { wave[w].called && EARLY_CHILD(w) -> wave[w].offers = wave[w].offers | BIT(EARLY_CHILD(w)) } \
    :: d_step { wave[w].is_joined && IS_IN_ORDER(w) -> vote(w) } \
    :: d_step { FAILS && wave[w].is_joined && IS_IN_ORDER(w) -> take_turn(w) }

init {
    do
    WAVE(0) WAVE(1)
#if WAVES > 2
    WAVE(2)
#endif
    :: d_step { reboot() }
    :: d_step { VISITS && !was_visited -> printf("the drone visits\n"); was_visited = 1; visits = 1 }
    od
}
