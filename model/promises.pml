/* What must hold after every step; or, with -DGOAL, what must be possible. */

#define IS_BLIND(m) (is_sealed && !mote[m].flash.holds && !mote[m].is_retired)

/* Whatever the drone calls it, a mote counts if it has missed no roll call and has given nothing up. */
#define MUST_COUNT(m) (!WITHOUT(m) && !mote[m].dropped)

/* Goals. Each speaks of one mote, while the watched batch is sealed and in the window. */
#define SEALS_UNDER_NEW_ROSTER (mote[i].flash.holds && closed_in_time == (1 << ROLL_CALLS) - 1)
#define REJOINER_IS_CURRENT (IS_CURRENT(i) && (WITHOUT(i) & ~closed_in_time))
#define SLEEPING_REJOINER_IS_CURRENT (IS_CURRENT(i) && WITHOUT(i) && !mote[i].flash.holds)
#define REBOOTED_MOTE_IS_CURRENT (IS_CURRENT(i) && mote[i].rebooted)
#define WIPED_MOTE_IS_CURRENT (IS_CURRENT(i) && mote[i].was_wiped)

inline check_promises() {
    blind_that_count = 0;
    blind_in_flight = 0;
    for (i : 0 .. MOTES - 1) {
        /* A flight meets each mote at another time, and may find it current at any since the roll call. */
        mote[i].seen_blind = mote[i].seen_blind || (IS_BLIND(i) && IS_CURRENT(i));
        blind_in_flight = blind_in_flight + mote[i].seen_blind;
        blind_that_count = blind_that_count + (IS_BLIND(i) && (IS_CURRENT(i) || MUST_COUNT(i)));
#ifdef GOAL
        is_reached = is_sealed && GOAL;
        assert(!is_reached)
#endif
    }
    if
    :: blind_in_flight >= QUORUM -> printf("a quorum is current and blind: `complete` is false\n")
    :: else
    fi;
    assert(blind_in_flight < QUORUM);   /* promise 4 */
    assert(blind_that_count < QUORUM)   /* promise 2 */
}
