/* The drone's verdicts and standings when a page seals late (journal/late-seal.md).
 *
 * Pages are closed in the order P, B, L and, with LONG, C. P is watched, and does not seal in its own round. L is
 * a later round that lists P. A mote's vote for L is an ordered entry on its flash, which also says from where it
 * has read shares back. With TOPS_UP a mote that lacks P may be given its share in L's round.
 *
 * A quorum is two, and any one share decodes P. No flight may be `complete` while P has sealed and no answer has
 * shown it, so a flight meets just the motes that lack P. No mote may be `current` that has lost a share on which
 * the seal counted. The rest is as in verdicts.pml: a log is a set of slots with breaks between them, and the
 * drone picks any chain. Every mote was visited before P.
 *
 * With ROLL_CALL there are four motes, and a roll call may write off the last. It need not have fetched anything,
 * since a mote is on the new roster once it has opened a visit.
 *
 * With OWN_ROUND nothing is listed, and P seals by the votes of its own round, however late they are counted.
 * Motes do that today (journal/one-roster-for-a-page.md).
 */

#ifndef FAULTY /* so many motes may reboot, be rolled back, be wiped and lose any entry, any number of times */
#define FAULTY 1
#endif
#ifndef LONG
#define LONG 0
#endif
#ifndef TOPS_UP
#define TOPS_UP 0
#endif
#ifndef ROLL_CALL
#define ROLL_CALL 0
#endif
#ifndef OWN_ROUND
#define OWN_ROUND 0
#endif
#ifndef STANDINGS /* flights meet all motes and judge each, and give no verdict */
#define STANDINGS 0
#endif

#define MOTES (3 + ROLL_CALL)
#define QUORUM 2
#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define BELOW(s) (BIT(s) - 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ALL BELOW(MOTES)
#define SURVIVORS 7

/* Slots */
#define VISIT 0
#define PAGE_P 1
#define PAGE_B 2
#define TOP_UP 3
#define PAGE_L 4
#define PAGE_C 5
#define NOW 6
#define SHARES_OF_P (BIT(PAGE_P) | BIT(TOP_UP))

byte entries[MOTES];
byte breaks[MOTES];    /* before these entries */
byte holes[MOTES];     /* the breaks that show lost bytes, and not only a boot */
byte read_from[MOTES]; /* in its vote for L: the slot of the oldest share that it read back, or 0 */
byte last_vote[MOTES]; /* in its true history */
byte closed;           /* the last page that has been */
byte stored;           /* the motes that voted in P's own round */
byte voters;           /* those that have voted for P in L, or with OWN_ROUND in its own round */
bit is_called, is_closed_after_the_call; /* the round whose votes may seal P */
byte frontier;

hidden byte shown[4], shown_breaks[4]; /* what the drone makes of each log */
hidden byte met, seen, chain, start, stop, slot, mote, in_run, covering, closing, covers, closes, counted, covered;
hidden byte is_complete, is_settled, settled, owed;

#if defined(MUTANT_LIST_IS_COUNTED_UNDER_A_LATER_ROSTER) || defined(MUTANT_PAGE_IS_COUNTED_UNDER_A_LATER_ROSTER)
#define MAY_COUNT_SURVIVORS is_called
#else
#define MAY_COUNT_SURVIVORS is_closed_after_the_call
#endif
#define IS_SEALED (SIZE((MAY_COUNT_SURVIVORS -> SURVIVORS : ALL) & ~voters) < QUORUM)

inline tidy(m) {
    breaks[m] = breaks[m] & (entries[m] | BIT(NOW));
    holes[m] = holes[m] & breaks[m];
    read_from[m] = (HAS(entries[m], PAGE_L) -> read_from[m] : 0)
}

inline append(m, s) {
    entries[m] = entries[m] | BIT(s);
    breaks[m] = (breaks[m] | HAS(breaks[m], NOW) << s) & BELOW(NOW);
    holes[m] = (holes[m] | HAS(holes[m], NOW) << s) & BELOW(NOW)
}

inline vote(m, s) {
    printf("mote %d votes for slot %d\n", m, s);
    append(m, s);
    last_vote[m] = s;
    voters = voters | (OWN_ROUND && s == PAGE_P) << m;
#ifdef MUTANT_OLD_VOTES_COUNT
    stored = stored | (s == PAGE_P) << m
#endif
}

inline vote_late(m) {
    printf("mote %d votes late, with the entries %d\n", m, entries[m]);
    voters = voters | ((entries[m] & SHARES_OF_P) != 0) << m | stored & BIT(m);
#ifndef MUTANT_LATE_VOTE_LEAVES_NO_RECORD
    append(m, PAGE_L);
    read_from[m] = (HAS(entries[m], PAGE_P) -> PAGE_P : (HAS(entries[m], TOP_UP) -> TOP_UP : 0));
#endif
    last_vote[m] = PAGE_L
}

/* Keep the entries before slot s. That is a wipe for 0, and a plain reboot for NOW. */
inline boot(m, s) {
    printf("mote %d boots with its entries before slot %d\n", m, s);
    entries[m] = entries[m] & BELOW(s);
    holes[m] = holes[m] & (s == NOW -> 255 : BELOW(s));
    breaks[m] = breaks[m] | BIT(NOW);
    tidy(m)
}

/* Damage, or erasure for room. */
inline lose(m, s) {
    printf("mote %d loses slot %d\n", m, s);
    entries[m] = entries[m] & ~BIT(s);
    slot = (entries[m] | BIT(NOW)) & ~BELOW(s);
    slot = slot & ~(slot - 1);
    breaks[m] = breaks[m] | slot;
    holes[m] = holes[m] | slot;
    tidy(m)
}

#if defined(MUTANT_HOLE_LEAVES_THE_VOTE)
#define SEEN_HOLES(m) 0
#elif defined(MUTANT_INDEX_IS_NOT_READ_BACK)
#define SEEN_HOLES(m) (holes[m] & ~BELOW(frontier + 1))
#else
#define SEEN_HOLES(m) holes[m]
#endif

/* A late vote with a hole between its oldest share and itself is taken for lost. A top-up is never a vote. */
inline read_logs() {
    seen = 0;
    for (mote : 0 .. MOTES - 1) {
        shown[mote] = entries[mote] & ~BIT(TOP_UP);
        shown_breaks[mote] = breaks[mote];
        seen = seen | (HAS(met, mote) -> shown[mote] : 0);
        if
        :: read_from[mote] && (SEEN_HOLES(mote) & BELOW(PAGE_L + 1) & ~BELOW(read_from[mote] + 1)) ->
            shown[mote] = shown[mote] & ~BIT(PAGE_L);
            shown_breaks[mote] = shown_breaks[mote] | BIT(PAGE_L)
        :: else
        fi
    }
}

#define BEGINS_BEFORE (in_run & (BIT(VISIT) | chain & BELOW(start + 1)))

inline end_run() {
    closes = closes || (BEGINS_BEFORE && (in_run & chain & ~BELOW(stop)));
    in_run = 0
}

inline judge_stretch() {
    covered = 0;
    closing = 0;
    for (mote : 0 .. MOTES - 1) {
        if
        :: HAS(met, mote) ->
            in_run = 0;
            closes = 0;
            for (slot : 0 .. NOW) {
                if
                :: HAS(shown_breaks[mote], slot) -> end_run()
                :: else
                fi;
                in_run = in_run | shown[mote] & BIT(slot)
            }
            covers = (BEGINS_BEFORE != 0); /* the last run */
            end_run();
            covered = covered | (covers || closes) << mote;
            closing = closing + closes
        :: else
        fi
    }
    is_complete = is_complete && SIZE(covered) >= QUORUM;
    is_settled = is_settled && closing >= QUORUM
}

/* A mote with a break counts where a quorum shows all that may have sealed, and it has that. P is not among
 * those, since its own round said that it could not seal. */
inline clear() {
    owed = seen & ~BIT(VISIT) & ~BIT(PAGE_P) & BELOW(stop + 1) & ~BELOW(start + 1);
    for (mote : 0 .. MOTES - 1) {
        counted = counted & ~((!HAS(covered, mote) && (SIZE(covered) < QUORUM || (owed & ~shown[mote]))) << mote)
    }
}

inline fly(pages) {
    met = 0;
    for (mote : 0 .. MOTES - 1) { met = met | (STANDINGS || !(entries[mote] & SHARES_OF_P)) << mote }
    met = met & (is_called -> SURVIVORS : ALL);
    read_logs();
    chain = (pages) & seen & ~BELOW(frontier + 1) | (frontier -> BIT(frontier) : 0);
    start = frontier;
    settled = frontier;
    counted = met;
    is_complete = 1;
    is_settled = 1;
    for (stop : frontier + 1 .. NOW) {
        if
        :: stop == NOW || HAS(chain, stop) ->
            judge_stretch();
            clear();
            settled = (is_settled && stop < NOW -> stop : settled);
            start = stop
        :: else
        fi
    }
    printf("a flight meets the motes with the bits %d, and takes the chain with the bits %d\n", met, chain);
#if STANDINGS
    for (mote : 0 .. MOTES - 1) {
        if
        :: IS_SEALED && HAS(counted & voters, mote) && !(entries[mote] & SHARES_OF_P) ->
            printf("mote %d is falsely `current`\n", mote); assert(false)
        :: else
        fi
    }
#ifdef GOAL_CURRENT_AFTER_A_RESTART
    assert(!(IS_SEALED && is_complete && counted == met && HAS(voters, 0) && HAS(breaks[0], PAGE_B)));
#endif
    skip
#else
    if
    :: is_complete && IS_SEALED -> printf("`complete` is false\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_SEALS_BEHIND_THE_FRONTIER
    assert(!(IS_SEALED && frontier > PAGE_P));
#endif
    if
    :: settled > frontier -> frontier = settled; printf("the frontier moves to slot %d\n", settled)
    :: else
    fi
#endif
}

#define ON_ANY (entries[0] | entries[1] | entries[2] | entries[MOTES - 1])
#define FLIGHT(pages) :: d_step { ((pages) & ~ON_ANY) == 0 -> fly(pages) }
#define FLIGHTS_WITHOUT_P(more) \
    FLIGHT(more) FLIGHT(more | BIT(PAGE_B)) FLIGHT(more | BIT(PAGE_L)) FLIGHT(more | BIT(PAGE_B) | BIT(PAGE_L))
#if STANDINGS
#define FLIGHTS(more) FLIGHTS_WITHOUT_P(more) FLIGHTS_WITHOUT_P(more | BIT(PAGE_P))
#else
#define FLIGHTS(more) FLIGHTS_WITHOUT_P(more)
#endif

#define MAY_VOTE(m, s) (last_vote[m] < s && s <= closed)
#define VOTE(m, s) :: d_step { MAY_VOTE(m, s) -> vote(m, s) }
#define FAULT(m, s) \
    :: d_step { m < FAULTY && HAS(entries[m], s) -> boot(m, s) } \
    :: d_step { m < FAULTY && HAS(entries[m], s) -> lose(m, s) }

#ifdef MUTANT_LATE_VOTE_OUT_OF_ORDER
#define WRONGLY(m) \
    :: d_step { m < FAULTY && closed >= PAGE_L && !HAS(voters, m) -> \
                printf("mote %d is topped up and votes out of order, and is rolled back\n", m); \
                voters = voters | BIT(m); boot(m, NOW) }
#else
#define WRONGLY(m)
#endif

#define MOTE(m) \
    VOTE(m, PAGE_P) VOTE(m, PAGE_B) VOTE(m, PAGE_C) WRONGLY(m) \
    :: d_step { OWN_ROUND && MAY_VOTE(m, PAGE_L) -> vote(m, PAGE_L) } \
    :: d_step { !OWN_ROUND && MAY_VOTE(m, PAGE_L) -> vote_late(m) } \
    :: d_step { TOPS_UP && MAY_VOTE(m, PAGE_L) && !(entries[m] & SHARES_OF_P) -> \
                printf("mote %d is topped up\n", m); append(m, TOP_UP); last_vote[m] = TOP_UP } \
    FAULT(m, VISIT) FAULT(m, PAGE_P) FAULT(m, PAGE_B) FAULT(m, TOP_UP) FAULT(m, PAGE_L) FAULT(m, PAGE_C) \
    :: d_step { m < FAULTY -> boot(m, NOW) }

init {
    d_step { for (mote : 0 .. MOTES - 1) { entries[mote] = BIT(VISIT) } }
    do
    :: d_step { closed < PAGE_L + LONG ->
                closed = (closed == PAGE_B -> PAGE_L : closed + 1);
                is_closed_after_the_call = (closed == (OWN_ROUND -> PAGE_P : PAGE_L) -> is_called : is_closed_after_the_call);
                printf("slot %d is closed\n", closed) }
    :: d_step { ROLL_CALL && !is_called -> is_called = 1; printf("a roll call writes off mote 3\n") }
    MOTE(0) MOTE(1) MOTE(2)
#if ROLL_CALL
    MOTE(3)
#endif
    FLIGHTS(0)
#if LONG
    FLIGHTS(BIT(PAGE_C))
#endif
    od
}
