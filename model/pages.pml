/* Pages that stay open (journal/page-round.md): shares, votes, rosters, and the source's seal.
 *
 * One reading is watched. Page 0 holds it, and page 1 may. A page decodes from `need` different rows, and a
 * mote's own row is its number. With CHANCE, one mote's seeded weights are of no use, which the bound allows
 * for.
 *
 * A tally belongs to one owner, one page and one roster, and its owner may be paused for any time. The code
 * has one tally for a page, under the roster of its close, since verdicts need that (late.pml). Here there may be
 * two, under any rosters, as for a late seal. A vote stays on the air for ever. The seal's test only gains by more votes, so a tally
 * is simply all that were cast for it. sets.pml and reports.pml have their way to the owner.
 *
 * A rollback here loses shares and keeps the roster. With RELAPSES it may lose that too, which the fourth
 * assumption rules out.
 */

#ifndef QUORUM
#define QUORUM 2
#endif
#ifndef PAGES
#define PAGES 1
#endif
#ifndef TALLIES
#define TALLIES 2
#endif
#ifndef ROLL_CALLS
#define ROLL_CALLS 0
#endif
#ifndef FAULTY /* so many motes may be rolled back, any number of times */
#define FAULTY 0
#endif
#ifndef CRASHES /* those may also crash between a write and its sync */
#define CRASHES 0
#endif
#ifndef WIPES /* and be wiped, which differs from a rollback only once there is a second roster */
#define WIPES (ROLL_CALLS > 0)
#endif
#ifndef ADDED /* so many are not on the first roster */
#define ADDED 0
#endif
#ifndef RELAPSES
#define RELAPSES 0
#endif
#ifndef RETIREMENTS
#define RETIREMENTS 0
#endif
#ifndef GIVES_UP /* an owner may say that its page will never seal. Only with one roster */
#define GIVES_UP 0
#endif
#ifndef CHANCE
#define CHANCE 0
#endif
#ifndef NEED_MAX
#define NEED_MAX 2
#endif
#ifndef MOTES /* or 5 */
#define MOTES 4
#endif

#define ALL ((1 << MOTES) - 1)
#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define AT(m, p) ((p) * MOTES + (m))
#define USELESS 32 /* in place of a row: weights that lie in the hyperplane */

/* Motes */
byte row[MOTES * PAGES]; /* the bit of the row that it has written, or 0 */
byte synced[PAGES];
byte version[MOTES], in_doubt;

/* Pages and tallies */
byte need[PAGES]; /* 0 until the page is closed */
byte name[PAGES];
byte with_reading;
byte tallies, page_of[TALLIES], roster_of[TALLIES], holds[TALLIES], sure[TALLIES];
byte sealed_names, sealed_pages, given_up;

/* The source, and the drone */
bit is_accepted, is_sealed;
byte newest, members[ROLL_CALLS + 1], told[MOTES], retired;

/* What the promise is about: the motes that have lost nothing since the reading was accepted, and are on every
 * roster that was not closed by then. */
byte counting;

byte choice;
hidden byte i, j, k, rows, votes, sure_votes, blind, decodes;

#define ON(m, v) ((told[m] <= v) << (m))
#define STILL_ON(v) (ON(0, v) | ON(1, v) | ON(2, v) | ON(3, v) | ON(MOTES - 1, v))
#define IS_CLOSED(v) (2 * SIZE(members[v] & ~retired & STILL_ON(v)) <= SIZE(members[v]))

inline check() {
    if
    :: is_sealed ->
        for (i : 0 .. ALL) {
            if
            :: SIZE(i) == QUORUM && (i & counting) == i ->
                decodes = 0;
                for (j : 0 .. PAGES - 1) {
                    rows = 0;
                    for (k : 0 .. MOTES - 1) { rows = rows | (HAS(i, k) -> row[AT(k, j)] : 0) }
                    decodes = decodes || (HAS(with_reading, j) && SIZE(rows) >= need[j])
                }
                if
                :: !decodes -> printf("the quorum with the bits %d cannot decode\n", i); assert(false)
                :: else
                fi
            :: else
            fi
        }
    :: else
    fi
}

inline accept() {
    is_accepted = 1;
    counting = ALL & ~retired;
    for (i : 0 .. newest) { counting = counting & (IS_CLOSED(i) -> ALL : members[i]) }
    printf("the reading is accepted\n")
}

inline close(p) {
    select (choice : 1 .. NEED_MAX);
    need[p] = choice;
    choice = 0;
    name[p] = p;
#ifdef MUTANT_NAME_FROM_A_COUNTER
    if
    :: name[p] = 0; printf("an owner that was rolled back counts from the past\n")
    :: skip
    fi;
#endif
    if
    :: is_accepted -> with_reading = with_reading | BIT(p)
    :: p > 0
    fi;
    printf("page %d closes, and needs %d rows\n", p, need[p])
}

inline open_tally(p) {
    select (choice : 0 .. newest);
    page_of[tallies] = p;
    roster_of[tallies] = choice;
    printf("tally %d opens for page %d under roster %d\n", tallies, p, choice);
    choice = 0;
    tallies++
}

inline store(m, p) {
    row[AT(m, p)] = (CHANCE && m == MOTES - 1 -> USELESS : BIT(m));
#ifdef MUTANT_SIBLINGS_SHARE
    if
    :: m > 0 && row[AT(m - 1, p)] -> row[AT(m, p)] = row[AT(m - 1, p)]; printf("a copy: ")
    :: skip
    fi;
#endif
#ifdef MUTANT_ROW_FROM_THE_TREE
    if
    :: tallies > 1 -> row[AT(m, p)] = BIT((m + 1) % MOTES); printf("by the second tree: ")
    :: skip
    fi;
#endif
#ifdef MUTANT_WEIGHTS_DRAWN_AGAIN
    if
    :: HAS(synced[p], m) -> row[AT(m, p)] = USELESS; printf("with new weights: ")
    :: skip
    fi;
#endif
    synced[p] = synced[p] | (CRASHES && m < FAULTY -> 0 : BIT(m));
    printf("mote %d stores page %d\n", m, p)
}

#ifdef MUTANT_VOTE_BEFORE_SYNC
#define KEEPS(m, p) (row[AT(m, p)] != 0)
#else
#define KEEPS(m, p) HAS(synced[p], m)
#endif
#define FINDS(m, p) \
    ((KEEPS(m, 0) && name[0] == name[p]) || (KEEPS(m, PAGES - 1) && name[PAGES - 1] == name[p]))

#ifdef MUTANT_VOTES_UNDER_AN_OLD_ROSTER
#define MAY_VOTE(m, t) true
#elif defined(LIMIT_RETIRED_MOTES_SPEAK)
#define MAY_VOTE(m, t) (version[m] <= roster_of[t])
#else
#define MAY_VOTE(m, t) (version[m] <= roster_of[t] && !HAS(retired, m))
#endif

inline vote(m, t) {
    holds[t] = holds[t] | BIT(m);
    sure[t] = sure[t] | (BIT(m) & ~in_doubt);
    printf("mote %d votes in tally %d\n", m, t)
}

#ifdef MUTANT_COUNTS_AFTER_GIVING_UP
#define IS_COUNTED(p) true
#else
#define IS_COUNTED(p) (!HAS(given_up, p))
#endif

inline decide(t) {
    votes = holds[t];
    sure_votes = sure[t];
    for (i : 0 .. TALLIES - 1) {
        if
#ifdef MUTANT_VOTE_NAMES_NO_PAGE
        :: roster_of[i] == roster_of[t] -> votes = votes | holds[i]; sure_votes = sure_votes | sure[i]
#endif
#ifdef MUTANT_VOTE_NAMES_NO_ROSTER
        :: page_of[i] == page_of[t] -> votes = votes | holds[i]; sure_votes = sure_votes | sure[i]
#endif
        :: else
        fi
    }
    j = members[roster_of[t]];
    blind = need[page_of[t]] - 1 + CHANCE;
#ifdef MUTANT_OWNERS_OWN_SHAPE
    blind = (t > 0 -> CHANCE : blind);
#endif
#ifdef MUTANT_NO_ROOM_FOR_CHANCE
    blind = blind - CHANCE;
#endif
#ifdef MUTANT_DOUBT_IS_IGNORED
    sure_votes = votes;
#endif
#ifdef MUTANT_NO_MAJORITY
    sure_votes = ALL;
#endif
#ifdef MUTANT_STRANGERS_ARE_MEMBERS
    k = (SIZE(j) > SIZE(votes) -> SIZE(j) - SIZE(votes) : 0);
#else
    k = SIZE(j & ~votes);
#endif
#ifdef MUTANT_ONE_VOTE_FEWER
    k = (k -> k - 1 : 0);
#endif
    if
    :: k + blind < QUORUM && 2 * SIZE(j & sure_votes) > SIZE(j) && IS_COUNTED(page_of[t]) ->
        sealed_names = sealed_names | BIT(name[page_of[t]]);
        sealed_pages = sealed_pages | BIT(page_of[t]);
        printf("tally %d seals page %d under roster %d\n", t, page_of[t], roster_of[t]);
#ifdef GOAL_SEALS_AFTER_A_ROLL_CALL
        /* Its first roster was too large for the shares that there are. */
        assert(!(roster_of[0] == 0 && t > 0 && SIZE(members[0] & ~synced[0]) + blind >= QUORUM));
#endif
#ifdef GOAL_ANOTHER_OWNER_SEALS
        assert(!(t > 0 && holds[0] && holds[0] != holds[t]));
#endif
#ifdef GOAL_BOTH_PAGES_SEAL
        assert(sealed_pages != 3);
#endif
    :: else
    fi
}

#ifdef MUTANT_NO_RECEIPT
#define HAS_RECEIPT(p) (is_accepted && need[p])
#else
#define HAS_RECEIPT(p) HAS(with_reading, p)
#endif

inline crash(m) {
    for (j : 0 .. PAGES - 1) { row[AT(m, j)] = (HAS(synced[j], m) -> row[AT(m, j)] : 0) }
}

inline erase(m, p) {
    row[AT(m, p)] = 0;
    synced[p] = synced[p] & ~BIT(m)
}

inline lose(m) {
    for (j : 0 .. PAGES - 1) { erase(m, j) }
    counting = counting & ~BIT(m)
}

inline call_roll() {
    select (choice : 1 .. ALL);
    if
    :: SIZE(choice) >= QUORUM && !(choice & retired) &&
       2 * SIZE(choice & members[newest]) > SIZE(members[newest] & ~retired) ->
        newest++;
        members[newest] = choice;
        counting = counting & choice;
        printf("the drone makes roster %d, with the bits %d\n", newest, choice)
    :: else
    fi;
    choice = 0
}

inline adopt(m) {
    version[m]++;
#ifdef MUTANT_ANY_ROSTER_ENDS_DOUBT
    in_doubt = in_doubt & ~BIT(m);
#endif
    /* The drone learns of it at once, which closes rosters as early as can be. */
    told[m] = (version[m] > told[m] -> version[m] : told[m]);
    printf("mote %d adopts roster %d\n", m, version[m])
}

#ifdef MUTANT_WEIGHTS_DRAWN_AGAIN
#define MAY_STORE(m, p) need[p]
#else
#define MAY_STORE(m, p) (need[p] && !row[AT(m, p)])
#endif

#ifdef MUTANT_UNSEALED_SHARES_GO_FIRST
#define MAY_DROP(m, p) (row[AT(m, p)] && !HAS(sealed_pages, p))
#else
#define MAY_DROP(m, p) false
#endif

/* The drone counts a mote again that has every page which may have sealed (drone/runs.py). */
#define IS_NOT_OWED(m, p) (!need[p] || HAS(given_up, p) || HAS(synced[p], m))

#define WITH_PAGE(m, p) \
    :: atomic { p < PAGES && MAY_STORE(m, p) -> store(m, p); d_step { check() } } \
    :: d_step { p < PAGES && row[AT(m, p)] && !HAS(synced[p], m) -> synced[p] = synced[p] | BIT(m) } \
    :: d_step { p < PAGES && MAY_DROP(m, p) -> erase(m, p); printf("mote %d drops an unsealed share\n", m) }

#define IN_TALLY(m, t) \
    :: d_step { t < tallies && FINDS(m, page_of[t]) && MAY_VOTE(m, t) -> vote(m, t) }

#define MOTE(m) \
    WITH_PAGE(m, 0) WITH_PAGE(m, (PAGES - 1)) IN_TALLY(m, 0) IN_TALLY(m, (TALLIES - 1)) \
    :: d_step { version[m] < newest -> adopt(m) } \
    :: d_step { HAS(in_doubt, m) && version[m] == newest -> in_doubt = in_doubt & ~BIT(m) } \
    :: d_step { CRASHES && m < FAULTY -> printf("mote %d crashes\n", m); crash(m); check() } \
    :: d_step { m < FAULTY -> printf("mote %d rolls back\n", m); lose(m) } \
    :: d_step { RELAPSES && m < FAULTY && version[m] -> printf("mote %d relapses\n", m); lose(m); version[m]-- } \
    :: d_step { SIZE(retired) < RETIREMENTS && !HAS(retired, m) -> printf("mote %d is retired\n", m); \
                retired = retired | BIT(m); counting = counting & ~retired } \
    :: d_step { GIVES_UP && is_accepted && !HAS(counting, m) && IS_NOT_OWED(m, 0) && IS_NOT_OWED(m, PAGES - 1) -> \
                printf("mote %d counts again\n", m); counting = counting | BIT(m); check() } \
    :: d_step { WIPES && m < FAULTY -> printf("mote %d is wiped\n", m); lose(m); version[m] = 0; \
                in_doubt = in_doubt | BIT(m) }

#define PAGE(p) \
    :: atomic { !need[p] && (is_accepted || p > 0) -> close(p) } \
    :: atomic { need[p] && tallies < TALLIES -> open_tally(p) } \
    :: d_step { GIVES_UP && need[p] && !HAS(sealed_pages, p) -> printf("page %d is given up\n", p); \
                given_up = given_up | BIT(p) } \
    :: d_step { !is_sealed && HAS_RECEIPT(p) && HAS(sealed_names, name[p]) -> \
                is_sealed = 1; printf("the source seals by page %d\n", p); check() }

init {
    members[0] = ALL >> ADDED;
    do
    :: d_step { !is_accepted -> accept() }
    :: atomic { newest < ROLL_CALLS -> call_roll() }
    :: d_step { tallies > 0 -> decide(0) }
    :: d_step { tallies == TALLIES -> decide((TALLIES - 1)) }
    PAGE(0) PAGE((PAGES - 1))
    MOTE(0) MOTE(1) MOTE(2) MOTE(3)
#if MOTES > 4
    MOTE(4)
#endif
    od
}
