/* Reports on their way up a wave's tree, as mote/pages/branch.py and child.py send and take them.
 *
 * sets.pml takes it that no `HERE` is merged twice. This checks the rules that make it so, where a report stays
 * on the air for ever, and so may come late, twice, out of order or never. A leaf reports to a relay, and that to
 * the owner. The relay may reboot, and is then called back under a new nonce, of which its `life` is a part.
 * The leaf may hear a call of either life at any time. Only the marks of the leaf's place are followed.
 */

#ifndef TWIN /* a second leaf, at the same place */
#define TWIN 0
#endif
#ifndef REBOOTS /* of the relay: 0 or 1 */
#define REBOOTS 1
#endif
#ifndef REPEATS /* of the wave, in place of a reboot: 0 or 1. All then join anew */
#define REPEATS 0
#endif
#ifndef ADOPTS /* the leaf may take the relay for dead, and go to the owner. Not with a twin or a repeat */
#define ADOPTS 0
#endif
#ifndef REPORTS /* under each nonce, at most 5 */
#define REPORTS 3
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define BELOW(n) (BIT(n) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define HERE 1
#define HOLDS 2
#define DOUBLED 4

/* Branches: 0 is the leaf, 1 its twin or itself later on, and then come the relay's two lives. */
#define RELAY 2
#define OWNER 4
#define TWINS 3

typedef Report {
    unsigned marks : 3;
    unsigned first : 3;  /* the report since which all has been said again */
    bit life;            /* of the parent */
    bit had_vote;        /* no part of the protocol: the sender had the leaf's vote */
    unsigned behind : 2  /* nor this: the devices that its `HERE` stands for */
}

typedef Branch {
    bit is_up;
    unsigned marks : 3;
    bit has_news;
    unsigned behind : 2;
    bit parents_life;
    unsigned reports : 3;
    unsigned first : 3;
    /* Its `Child`, at its parent */
    unsigned last : 3;
    unsigned overtaken : 7;
    Report sent[REPORTS]
}

Branch branch[OWNER + 1];
bit life, repeat;
byte reports_to_relay; /* by a leaf that has been adopted */
bit was_overtaken; /* kept only for a goal */

hidden byte i;

#define B branch[b]
#define R branch[b].sent[n - 1]
#define O branch[OWNER]
#define IS_COUNTED ((O.marks & (HOLDS | DOUBLED)) == HOLDS)
#define IS_OWNERS(b) (b >= RELAY - ADOPTS)
#define PARENT(b) (IS_OWNERS(b) -> OWNER : RELAY + life)

#ifdef LIMIT_TWO_LIVES_ARE_ALIKE
#define LIFE 0
#else
#define LIFE (life && !REPEATS) /* a repeat does without it */
#endif
#ifdef MUTANT_REPORT_NAMES_NO_LIFE
#define IS_FOR_THIS_LIFE(b, n) true
#else
#define IS_FOR_THIS_LIFE(b, n) (IS_OWNERS(b) || branch[b].sent[n - 1].life == LIFE)
#endif
#ifdef MUTANT_REPORT_NAMES_NO_REPEAT
#define IS_OF_THIS_WAVE(b) true
#else
#define IS_OF_THIS_WAVE(b) (!REPEATS || b % 2 == repeat)
#endif
#ifdef MUTANT_FRAME_NAMES_NO_TARGET
#define IS_FOR_THIS_PARENT(b, n) true
#else
#define IS_FOR_THIS_PARENT(b, n) (b != 1 || n > reports_to_relay)
#endif
#if defined(MUTANT_ANY_REPORT_BUT_THE_LAST_IS_NEW)
#define LACKS(b, n) (n != branch[b].last)
#else
#define LACKS(b, n) (n > branch[b].last || HAS(branch[b].overtaken, n))
#endif

inline merge(to, more, devices) {
    branch[to].has_news = to != OWNER && (branch[to].has_news || (more & ~branch[to].marks));
    branch[to].marks = branch[to].marks | more | (branch[to].marks & more & HERE -> DOUBLED : 0);
    branch[to].behind = branch[to].behind | devices
}

inline join(b) {
    branch[b].is_up = 1;
    branch[b].first = 1
}

inline leave(b) {
    branch[b].is_up = 0;
    branch[b].marks = 0;
    branch[b].has_news = 0;
    branch[b].behind = 0;
    branch[b].first = 0
}

inline forget_child(b) {
    branch[b].last = 0;
    branch[b].overtaken = 0
}

inline say_again(b) {
    B.first = B.reports + 1;
    B.has_news = 1;
#ifdef MUTANT_HERE_IS_SAID_AGAIN
    B.marks = B.marks | (b < RELAY -> HERE : 0);
#endif
}

inline hear_another_life(b) {
    printf("leaf %d hears another life of its parent\n", b);
    B.parents_life = !B.parents_life;
#ifdef MUTANT_NEW_LIFE_IS_TOLD_ONLY_NEWS
    B.first = B.reports + 1
#else
    say_again(b)
#endif
}

inline send(b, n) {
    printf("branch %d sends report %d\n", b, n);
    R.marks = (B.has_news -> B.marks : 0);
    R.first = B.first;
    R.life = B.parents_life;
    R.had_vote = (B.marks & HOLDS) != 0;
    R.behind = B.behind;
    B.marks = B.marks & ~HERE;
    B.behind = 0;
    B.has_news = 0;
    B.reports++
}

inline take(b, n) {
    printf("report %d of branch %d is taken\n", n, b);
    merge(PARENT(b), R.marks, R.behind);
    if
    :: n > B.last ->
#if defined(MUTANT_ALL_SINCE_THE_FIRST_ARE_AWAITED)
        B.overtaken = BELOW(n) & ~BELOW(R.first);
#elif !defined(MUTANT_OVERTAKEN_REPORTS_ARE_DROPPED)
        B.overtaken = B.overtaken | (BELOW(n) & ~BELOW(MAX(B.last + 1, R.first)));
#endif
        B.overtaken = B.overtaken & ~(R.first > B.last -> BELOW(R.first) : 0);
        B.last = n
    :: else ->
#ifndef MUTANT_OVERTAKEN_REPORT_STAYS_AWAITED
        B.overtaken = B.overtaken & ~BIT(n);
#endif
#ifdef GOAL_AN_OVERTAKEN_VOTE_COUNTS
        was_overtaken = (R.marks & HOLDS) != 0;
#endif
        skip
    fi;
    if
    :: !TWIN && (O.marks & DOUBLED) -> printf("a sound mote is doubled\n"); assert(false)
    :: O.behind == TWINS && IS_COUNTED -> printf("twins are counted\n"); assert(false)
    :: !B.overtaken && B.sent[B.last - 1].had_vote && !(branch[PARENT(b)].marks & HOLDS) ->
        printf("a vote is neither had nor awaited\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_AN_OVERTAKEN_VOTE_COUNTS
    assert(!(was_overtaken && IS_COUNTED));
#endif
#ifdef GOAL_A_VOTE_OUTLIVES_ITS_RELAY
    assert(!(IS_COUNTED && branch[0].sent[0].had_vote && !branch[0].sent[0].life && !branch[RELAY].reports));
#endif
#ifdef LIMIT_A_TWINS_HERE_DIES_WITH_A_RELAY
    /* The relay's second life has had all that both twins owe it. */
    assert(!(IS_COUNTED && b == RELAY + 1 && n == B.reports && !B.has_news && !B.overtaken
             && branch[0].last && branch[1].last && !branch[0].overtaken && !branch[1].overtaken));
#endif
}

inline reboot() {
    printf("the relay reboots, and is called back\n");
    leave(RELAY);
    forget_child(0);
    if
    :: !IS_OWNERS(1) -> forget_child(1)
    :: else
    fi;
    life = 1;
    join(RELAY + 1)
}

inline adopt() {
    printf("the leaf goes to the owner\n");
    join(1);
    branch[1].marks = branch[0].marks;
    branch[1].reports = branch[0].reports;
    reports_to_relay = branch[0].reports;
    for (i : 0 .. REPORTS - 1) { branch[1].sent[i].marks = branch[0].sent[i].marks }
    say_again(1);
#ifdef MUTANT_NEW_PARENT_IS_TOLD_ONLY_NEWS
    branch[1].has_news = branch[0].has_news;
#endif
    leave(0)
}

inline flood_again() {
    printf("the owner floods again\n");
    repeat = 1;
    life = 1;
    O.marks = (IS_COUNTED -> HOLDS : 0);
    leave(0);
    leave(RELAY);
    forget_child(0);
    forget_child(RELAY);
    join(RELAY + 1)
}

#define MAY_JOIN(b) (REPEATS -> b == repeat : b <= TWIN && !(ADOPTS && branch[1].is_up))

#define LEAF(b) \
    :: d_step { MAY_JOIN(b) && !branch[b].is_up -> join(b); branch[b].parents_life = LIFE; \
                merge(b, HERE, TWIN * BIT(b)) } \
    :: d_step { branch[b].is_up && (b == 0 || REPEATS) -> printf("leaf %d votes\n", b); merge(b, HOLDS, 0) } \
    :: d_step { branch[b].is_up && LIFE && !IS_OWNERS(b) && branch[b].reports < REPORTS -> hear_another_life(b) }

#define NUMBER(b, n) \
    :: d_step { n <= REPORTS && branch[b].is_up && n == branch[b].reports + 1 -> send(b, ((n - 1) % REPORTS + 1)) } \
    :: d_step { n <= branch[b].reports && IS_OF_THIS_WAVE(b) && IS_FOR_THIS_LIFE(b, ((n - 1) % REPORTS + 1)) \
                && IS_FOR_THIS_PARENT(b, n) && LACKS(b, n) -> take(b, ((n - 1) % REPORTS + 1)) }

/* It says all again when its parent calls it, or an offer is lost. */
#define BRANCH(b) \
    NUMBER(b, 1) NUMBER(b, 2) NUMBER(b, 3) NUMBER(b, 4) NUMBER(b, 5) \
    :: d_step { branch[b].is_up && branch[b].reports < REPORTS -> say_again(b) }

init {
    d_step { join(RELAY) }
    do
    LEAF(0) LEAF(1) BRANCH(0) BRANCH(1) BRANCH(2) BRANCH(3)
    :: d_step { REBOOTS && !REPEATS && !life -> reboot() }
    :: d_step { REPEATS && !repeat -> flood_again() }
    :: d_step { ADOPTS && branch[0].is_up && branch[0].reports < REPORTS -> adopt() }
    od
}
