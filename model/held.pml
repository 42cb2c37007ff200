/* Held readings, and the seal of a list of pages, at the leader and the source (journal/late-seal.md).
 *
 * There are five motes, and the last is the source of the watched reading, which is in page 1. Page 0 was closed
 * before it and page 2 after, perhaps across a partition. A page decodes from `need` shares. Any motes store any
 * pages. Faults, stale rosters and the way of the votes are in pages.pml, late.pml and lacking.pml.
 *
 * The source may erase the reading once it is held or sealed, and must still be able to learn of its seal.
 */

#ifndef QUORUM
#define QUORUM 3
#endif

#define MOTES 5
#define SOURCE 4
#define PAGES 3
#define WATCHED 1
#define ALL 31
#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define THREE_FIFTHS(n) ((3 * (n) + 4) / 5)

byte need[PAGES], holders[PAGES];
byte members = ALL;
byte keepers; /* the other motes on whose votes the reading was called held */
bit is_stored, is_held, is_sealed, is_erased, has_receipt = 1, is_called;

byte choice;
hidden byte some, page, sealed, blind, lacking, counted;

inline check() {
    for (some : 0 .. ALL) {
        if
        :: is_sealed && SIZE(some) == QUORUM && !(some & ~members) && SIZE(some & holders[WATCHED]) < need[WATCHED] ->
            printf("the quorum with the bits %d cannot decode\n", some); assert(false)
        :: is_held && !(some & ~keepers) && SIZE(some & holders[WATCHED]) < need[WATCHED] &&
           (SIZE(some) == QUORUM || SIZE(some) == THREE_FIFTHS(SIZE(keepers))) ->
            printf("the keepers with the bits %d cannot decode\n", some); assert(false)
        :: else
        fi
    }
    if
    :: is_held && SIZE(keepers) < QUORUM -> printf("it is held by too few\n"); assert(false)
    :: is_erased && !(is_held || is_sealed) -> printf("it is erased with no proof\n"); assert(false)
    :: is_erased && !has_receipt -> printf("its fate is unknown\n"); assert(false)
    :: else
    fi
}

/* The outcome of the page's own round. It says how many have voted, and the source may be one of them. */
inline decide_stored() {
    is_stored = 1;
    blind = need[WATCHED] - 1;
#ifdef MUTANT_SOURCE_COUNTS_ITSELF
    counted = SIZE(holders[WATCHED]);
#else
    counted = SIZE(holders[WATCHED]) - 1;
#endif
    is_held = counted >= QUORUM;
#ifndef MUTANT_HELD_NEEDS_NO_QUORUM_BOUND
    is_held = is_held && blind < QUORUM;
#endif
#ifndef MUTANT_HELD_NEEDS_NO_THREE_FIFTHS
    is_held = is_held && blind < THREE_FIFTHS(counted);
#endif
    keepers = (is_held -> holders[WATCHED] & ~BIT(SOURCE) : 0);
    printf("the page is stored by %d motes, and held is %d\n", SIZE(holders[WATCHED]), is_held)
}

/* A late round, in which all members vote. A member that is silent counts just as one that lacks every page. */
inline decide_late(list) {
    sealed = 0;
    for (page : 0 .. PAGES - 1) {
        blind = need[page] - 1;
        lacking = SIZE(members & ~holders[page]);
#ifdef MUTANT_ONE_BOUND_FOR_THE_LIST
        blind = need[PAGES - 1] - 1;
#endif
#ifdef MUTANT_ANY_PAGE_MAKES_A_VOTER
        lacking = SIZE(members & ~(holders[0] | holders[1] | holders[2]));
#endif
        sealed = sealed | (HAS(list, page) && lacking + blind < QUORUM && 2 * lacking < SIZE(members)) << page
    }
    printf("a late round lists the pages with the bits %d, and seals %d\n", list, sealed);
#ifdef MUTANT_OUTCOME_IS_A_SPAN_OF_TIME
    sealed = sealed | (list == 5 && sealed == 5) << WATCHED;
#endif
    is_sealed = is_sealed || (has_receipt && HAS(sealed, WATCHED));
#ifdef GOAL_SEALS_AFTER_ITS_ERASURE
    assert(!(is_sealed && is_erased && is_called && SIZE(ALL & ~holders[WATCHED]) + need[WATCHED] > QUORUM))
#endif
}

#ifdef MUTANT_STORED_IS_ENOUGH
#define MAY_ERASE is_stored
#else
#define MAY_ERASE (is_held || is_sealed)
#endif

#ifdef MUTANT_HELD_SHARES_GO_FIRST
#define MAY_DROP(m) (!is_sealed && HAS(holders[WATCHED], m))
#else
#define MAY_DROP(m) false
#endif

#define STORE(m, p) :: d_step { !HAS(holders[p], m) -> holders[p] = holders[p] | BIT(m) }
#define MOTE(m) \
    STORE(m, 0) STORE(m, 1) STORE(m, 2) \
    :: d_step { MAY_DROP(m) -> printf("mote %d drops an unsealed share\n", m); \
                holders[WATCHED] = holders[WATCHED] & ~BIT(m); check() }
#define LATE(list) :: d_step { is_stored -> decide_late(list); check() }

init {
    atomic {
        need[0] = 1;
        select (choice : 1 .. 4);
        need[1] = choice;
        select (choice : 1 .. 2);
        need[2] = choice;
        choice = 0;
        printf("the watched page needs %d shares\n", need[1])
    }
    do
    MOTE(0) MOTE(1) MOTE(2) MOTE(3) MOTE(4)
    :: d_step { !is_stored && holders[WATCHED] -> decide_stored(); check() }
    :: d_step { !is_erased && MAY_ERASE -> printf("the source erases it\n"); is_erased = 1;
#ifdef MUTANT_RECEIPT_GOES_WITH_THE_READING
                has_receipt = 0;
#endif
                check() }
    :: atomic { !is_called -> select (choice : 1 .. ALL);
                if
                :: SIZE(choice) >= QUORUM && 2 * SIZE(choice) > MOTES ->
                    members = choice; is_called = 1; printf("a roll call leaves the bits %d\n", choice)
                :: else
                fi;
                choice = 0 }
    LATE(2) LATE(5) LATE(7)
    od
}
