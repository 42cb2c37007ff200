/* The verdict from runs and chains (journal/month-store.md), and what it needs of a round.
 *
 * There are three motes, and a quorum is two. Pages are assigned in the order A, X, B and, with LONG, C. X is
 * watched: no flight may have a horizon before X's assignment while X has sealed and no answer has shown it.
 * So a time is one bit, and only visits before that assignment are written down. They may be of any flight,
 * lost ones too. No rule reads a mote's clock.
 *
 * A mote's ordered votes ascend (order.pml), so its log is a set of slots, with a break before any of them and
 * at the end. The drone picks any chain. It meets just the motes that lack X, since one more answer either shows
 * X or helps the verdict. There are no rosters, and a flight is one step.
 */

#ifndef FAULTY /* so many motes may reboot, be rolled back, be wiped and lose any entry, any number of times */
#define FAULTY 1
#endif
#ifndef LONG
#define LONG 0
#endif
#ifndef CARRIES /* the archive keeps a frontier from flight to flight */
#define CARRIES 0
#endif
#ifndef EARLY /* whether there is a page A */
#define EARLY 1
#endif
#ifndef HALF /* a quorum is all three, and a seal takes two. The drone meets all, and must fetch every vote for X */
#define HALF 0
#endif
#ifndef UNTOLD /* a visit may tell no time. The drone then knows the mote's boot again by its mark */
#define UNTOLD 0
#endif

#define MOTES 3
#define QUORUM 2
#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define BELOW(s) (BIT(s) - 1)

/* Slots */
#define VISIT 0
#define PAGE_A 1
#define VISIT_AFTER_A 2
#define PAGE_X 3
#define PAGE_B 4
#define PAGE_C 5
#define NOW 6
#define VISITS (BIT(VISIT) | BIT(VISIT_AFTER_A))
#define NEXT_PAGE (assigned == 0 -> (EARLY -> PAGE_A : PAGE_X) : (assigned == PAGE_A -> PAGE_X : assigned + 1))

byte entries[MOTES], breaks[MOTES];
byte last_vote[MOTES]; /* in its true history */
byte assigned;         /* the last page that has been */
byte voters;           /* of X */
byte frontier;         /* the last page of the chain that the archive has settled, or 0 */
byte fetched;          /* with HALF: the motes whose shares of X some flight has had */
byte opening[MOTES];   /* with UNTOLD: the entries that were the first of a boot, and NOW if the next will be */
byte marked;           /* with UNTOLD: the motes whose present boot was met */

hidden byte whole_covering, whole_closing, lacks_none;
hidden byte met, seen, chain, start, stop, slot, mote, in_run, covering, closing, covers, closes, is_past;
hidden byte is_complete, is_settled, settled;

#ifdef MUTANT_ONE_VOTE_SEALS
#define IS_SEALED (voters != 0)
#else
#define IS_SEALED (MOTES - HAS(voters, 0) - HAS(voters, 1) - HAS(voters, 2) < QUORUM)
#endif

/* A break before the first entry says nothing. */
inline tidy(m) {
    breaks[m] = (entries[m] -> breaks[m] & (entries[m] & (entries[m] - 1) | BIT(NOW)) : 0)
}

inline append(m, s) {
    entries[m] = entries[m] | BIT(s);
    opening[m] = (opening[m] | HAS(opening[m], NOW) << s) & BELOW(NOW);
    breaks[m] = (breaks[m] | HAS(breaks[m], NOW) << s) & BELOW(NOW);
    tidy(m)
}

inline vote(m, s) {
    printf("mote %d votes for slot %d\n", m, s);
    append(m, s);
    last_vote[m] = s;
    voters = voters | (s == PAGE_X) << m
}

/* Keep the entries before slot s. That is a wipe for 0, and a plain reboot for NOW. */
inline boot(m, s) {
    printf("mote %d boots with its entries before slot %d\n", m, s);
    entries[m] = entries[m] & BELOW(s);
    opening[m] = opening[m] & entries[m] | UNTOLD << NOW;
#ifndef MUTANT_MARK_OUTLASTS_A_BOOT
    marked = marked & ~BIT(m);
#endif
#ifndef MUTANT_BOOT_IS_NO_BREAK
    breaks[m] = breaks[m] | BIT(NOW);
#endif
    tidy(m)
}

/* Damage, or erasure for room. */
inline lose(m, s) {
    printf("mote %d loses slot %d\n", m, s);
    entries[m] = entries[m] & ~BIT(s);
    opening[m] = opening[m] & ~BIT(s);
#ifndef MUTANT_HOLE_IS_NO_BREAK
    slot = (entries[m] | BIT(NOW)) & ~BELOW(s);
    breaks[m] = breaks[m] | (slot & ~(slot - 1));
#endif
    tidy(m)
}

#ifdef MUTANT_RUN_NEEDS_NO_START
#define BEGINS_BEFORE true
#else
#define BEGINS_BEFORE (in_run & (VISITS | chain & BELOW(start + 1)))
#endif
#define VOTES_AFTER (in_run & chain & ~BELOW(stop))

inline end_run() {
    closes = closes || (BEGINS_BEFORE && VOTES_AFTER);
#ifdef MUTANT_ANY_RUN_REACHES
    covers = covers || BEGINS_BEFORE;
#endif
    in_run = 0
}

inline judge_stretch() {
    covering = 0;
    closing = 0;
    whole_covering = 0;
    whole_closing = 0;
    is_past = 0;
    for (mote : 0 .. MOTES - 1) {
        if
        :: HAS(met, mote) ->
            in_run = 0;
            covers = 0;
            closes = 0;
            for (slot : 0 .. NOW) {
                if
                :: HAS(breaks[mote], slot) -> end_run()
                :: else
                fi;
                in_run = in_run | entries[mote] & BIT(slot);
                /* The run that the last boot opened is dated as by a visit. */
                in_run = in_run | (HAS(marked, mote) && (opening[mote] & BELOW(NOW)) >> slot == 1) << VISIT
            }
            covers = covers || BEGINS_BEFORE; /* the last run */
            end_run();
            covering = covering + (covers || closes);
            closing = closing + closes;
#ifdef MUTANT_ANY_MOTE_IS_CLEARED
            lacks_none = 1;
#else
            lacks_none = HAS(entries[mote], PAGE_X) || !HAS(seen, PAGE_X) || start >= PAGE_X || stop < PAGE_X;
#endif
            whole_covering = whole_covering + (covers || closes || lacks_none);
            whole_closing = whole_closing + (closes || lacks_none);
#ifdef MUTANT_ANY_VISIT_ENDS_A_STRETCH
            is_past = is_past || (HAS(entries[mote], stop) && (entries[mote] & VISITS))
#else
            is_past = is_past || (HAS(entries[mote], stop) && (entries[mote] & VISITS & ~BELOW(stop)))
#endif
        :: else
        fi
    }
#ifdef MUTANT_ONE_RUN_FEWER
    covering++;
#endif
#ifdef MUTANT_LAST_RUNS_SETTLE
    closing = covering;
#endif
    /* Two are a quorum, or with HALF the half that names every page. */
    is_complete = is_complete && (covering >= QUORUM && (!HALF || whole_covering == MOTES) || is_past);
    is_settled = is_settled && (closing >= QUORUM && (!HALF || whole_closing == MOTES) || is_past)
}

inline fly(pages) {
    met = 0;
    seen = 0;
    for (mote : 0 .. MOTES - 1) {
#if !defined(GOAL_RESTARTS_IN_TURN) && !HALF
        if
        :: HAS(entries[mote], PAGE_X)
        :: else -> met = met | BIT(mote); seen = seen | entries[mote]
        fi
#else
        met = met | BIT(mote);
        fetched = fetched | (HALF && HAS(entries[mote], PAGE_X)) << mote;
        seen = seen | entries[mote]
#endif
    }
    chain = (pages) & seen & ~BELOW(frontier + 1) | (frontier -> BIT(frontier) : 0);
    start = frontier;
    settled = frontier;
    is_complete = 1;
    is_settled = 1;
    for (stop : frontier + 1 .. NOW) {
        if
        :: stop == NOW || HAS(chain, stop) ->
            judge_stretch();
            settled = (is_settled && stop < NOW -> stop : settled);
            start = stop
        :: else
        fi
    }
    printf("a flight meets the motes with the bits %d, and takes the chain with the bits %d\n", met, chain);
#ifdef GOAL_RESTARTS_IN_TURN
    assert(!(is_complete && IS_SEALED && breaks[0] && breaks[1] && breaks[2]));
#else
    if
    :: is_complete && IS_SEALED && (voters & ~fetched) -> printf("`complete` is false\n"); assert(false)
    :: else
    fi;
#endif
#ifdef GOAL_FRONTIER_MOVES
    assert(settled < PAGE_B);
#endif
    if
    :: CARRIES && settled > frontier -> frontier = settled; printf("the frontier moves to slot %d\n", settled)
    :: else
    fi
}

#define MAY_FLY(pages) \
    ((CARRIES || IS_SEALED) && ((pages) & ~(entries[0] | entries[1] | entries[2])) == 0)
#define FLIGHT(pages) :: d_step { MAY_FLY(pages) -> fly(pages) }
#define FLIGHTS_TO_B(more) \
    FLIGHT(more) FLIGHT(more | BIT(PAGE_A)) FLIGHT(more | BIT(PAGE_B)) FLIGHT(more | BIT(PAGE_A) | BIT(PAGE_B))

#define VOTE(m, s) :: d_step { last_vote[m] < s && s <= assigned && (EARLY || s != PAGE_A) -> vote(m, s) }
#define FAULT(m, s) \
    :: d_step { m < FAULTY && HAS(entries[m], s) -> boot(m, s) } \
    :: d_step { m < FAULTY && HAS(entries[m], s) -> lose(m, s) }

#if defined(MUTANT_LATE_VOTES_SEAL)
#define WRONGLY(m) \
    :: d_step { m < FAULTY && assigned >= PAGE_X && !HAS(voters, m) -> \
                printf("mote %d votes for X out of order, and is rolled back\n", m); \
                voters = voters | BIT(m); boot(m, NOW) }
#elif defined(MUTANT_COPY_IS_A_VOTE)
#define WRONGLY(m) \
    :: d_step { !entries[m] && assigned >= PAGE_A -> printf("mote %d copies A\n", m); append(m, PAGE_A) }
#else
#define WRONGLY(m)
#endif

#define MOTE(m) \
    VOTE(m, PAGE_A) VOTE(m, PAGE_X) VOTE(m, PAGE_B) VOTE(m, PAGE_C) WRONGLY(m) \
    FAULT(m, VISIT) FAULT(m, PAGE_A) FAULT(m, VISIT_AFTER_A) FAULT(m, PAGE_X) FAULT(m, PAGE_B) FAULT(m, PAGE_C) \
    :: d_step { m < FAULTY -> boot(m, NOW) } \
    :: d_step { UNTOLD && assigned < PAGE_X -> printf("mote %d is told no time\n", m); marked = marked | BIT(m) } \
    :: d_step { assigned < PAGE_X -> printf("mote %d is visited\n", m); \
                in_run = (entries[m] & ~BIT(VISIT) -> VISIT_AFTER_A : VISIT); append(m, in_run) }

init {
    do
    :: d_step { assigned < PAGE_B + LONG -> assigned = NEXT_PAGE; printf("slot %d is assigned\n", assigned) }
    MOTE(0) MOTE(1) MOTE(2)
    FLIGHTS_TO_B(0)
#if LONG
    FLIGHTS_TO_B(BIT(PAGE_C))
#endif
#ifdef GOAL_RESTARTS_IN_TURN
    FLIGHTS_TO_B(BIT(PAGE_X))
#endif
    od
}
