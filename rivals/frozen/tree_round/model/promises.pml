/* What must hold after every step; or, with a GOAL, what must be possible. */

#define IS_BLIND(m) (is_sealed && !mote[m].flash.holds && !mote[m].is_retired)

/* Whatever the drone calls it, a mote counts if it has missed no roll call and has given nothing up. */
#define MUST_COUNT(m) (!WITHOUT(m) && (mote[m].is_excused || mote[m].flash.holds))

/* Goals. Each speaks of some mote i, while the watched batch is sealed and in the window. */
#define SEALS_UNDER_NEWEST_ROSTER (closed_in_time == (1 << ROLL_CALLS) - 1)
#define REJOINER_IS_CURRENT (IS_CURRENT(i) && WAS_OFF(i))
#define ADDED_MOTE_IS_CURRENT (IS_CURRENT(i) && mote[i].is_added)
#define REBOOTED_MOTE_IS_CURRENT (IS_CURRENT(i) && mote[i].has_rebooted)
#define WIPED_MOTE_IS_CURRENT (IS_CURRENT(i) && mote[i].was_wiped && mote[i].flash.holds)

inline check_promises() {
    blind_that_count = 0;
    blind_in_flight = 0;
    for (i : 0 .. MOTES - 1) {
#if defined(GOAL)
        assert(!(is_sealed && GOAL))
#elif defined(OBSERVED)
        /* The seal allowed for fewer than a quorum of excused motes. So this, of every mote, is enough. */
        assert(!(mote[i].is_observed && IS_BLIND(i) && IS_CURRENT(i) && !mote[i].is_excused))
#else
        /* A flight meets each mote at another time, and may find it current at any since the roll call. */
        mote[i].seen_blind = mote[i].seen_blind || (IS_BLIND(i) && IS_CURRENT(i));
        blind_in_flight = blind_in_flight + mote[i].seen_blind;
        blind_that_count = blind_that_count + (IS_BLIND(i) && (IS_CURRENT(i) || MUST_COUNT(i)))
#endif
    }
    if
    :: blind_in_flight >= QUORUM -> printf("a quorum is current and blind, so `complete` is false\n")
    :: else
    fi;
    assert(blind_in_flight < QUORUM);   /* promise 4 */
#ifndef ONLY_PROMISE_4
    assert(blind_that_count < QUORUM)   /* promise 2 */
#endif
}
