/* How a late vote's exceptions reach the leader (journal/late-seal.md).
 *
 * One vote covers a list of pages, but for those that the mote lacks. Votes travel as a set of ids, and the
 * exceptions as a count for each page. The pages do not affect each other, so one is enough here. The leader must
 * never have a mote's vote without having counted its exception. A count that is too high is safe.
 *
 * Two motes vote, and each may report to the relay, to the leader, or to both. The relay may reboot, and is then a
 * new child of the leader. Its reports stay on the air, so they may be lost, repeated or overtaken. The leader may
 * flood again, and then keeps its votes and forgets its children.
 */

#ifndef REPORTS
#define REPORTS 4
#endif
#ifndef REBOOTS
#define REBOOTS 1
#endif

#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CHILDREN (2 + REBOOTS + 1) /* of the leader: the two motes, and each life of the relay */

byte lackers;
byte life, relay_votes, unsent, unsent_count;
byte reports, report_votes[REPORTS], report_count[REPORTS], report_life[REPORTS];
byte votes, counts[CHILDREN], carried;
bit has_flooded_again;

hidden byte child, total;

inline add_up() {
    total = carried;
    for (child : 0 .. CHILDREN - 1) {
#ifdef MUTANT_CHILDREN_MERGE_BY_MAXIMUM
        total = MAX(total, counts[child])
#else
        total = total + counts[child]
#endif
    }
}

inline check() {
    add_up();
    if
    :: total < SIZE(votes & lackers) -> printf("a vote is counted without its exception\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_COUNT_IS_EXACT
    assert(!(votes == 3 && lackers == 1 && total == 1 && counts[2]))
#endif
}

inline leader_takes(from, its_votes, its_count) {
    votes = votes | its_votes;
#if defined(MUTANT_LAST_REPORT_REPLACES)
    counts[from] = its_count;
#elif defined(MUTANT_COUNTS_ARE_SENT_AS_NEWS)
    counts[from] = (counts[from] + its_count > 2 -> 2 : counts[from] + its_count);
#else
    counts[from] = MAX(counts[from], its_count);
#endif
    check()
}

inline report() {
    report_votes[reports] = unsent;
#ifdef MUTANT_COUNTS_ARE_SENT_AS_NEWS
    report_count[reports] = unsent_count;
#else
    report_count[reports] = SIZE(relay_votes & lackers);
#endif
    report_life[reports] = life;
    printf("the relay's report %d has the votes %d and the count %d\n", reports, unsent, report_count[reports]);
    unsent = 0;
    unsent_count = 0;
    reports++
}

#define MOTE(m) \
    :: d_step { !HAS(relay_votes, m) -> printf("mote %d reports to the relay\n", m); \
                relay_votes = relay_votes | BIT(m); unsent = unsent | BIT(m); \
                unsent_count = unsent_count + HAS(lackers, m) } \
    :: d_step { HAS(relay_votes & ~unsent, m) -> printf("mote %d has another mark, so its vote goes again\n", m); \
                unsent = unsent | BIT(m) } \
    :: d_step { printf("mote %d reports to the leader\n", m); leader_takes(m, BIT(m), HAS(lackers, m)) }

#define REPORT(r) \
    :: d_step { r < reports -> printf("report %d is taken\n", r); \
                leader_takes(2 + report_life[r], report_votes[r], report_count[r]) }

init {
    select (lackers : 0 .. 3);
    do
    MOTE(0) MOTE(1)
    :: d_step { reports < REPORTS && unsent -> report() }
    REPORT(0) REPORT(1) REPORT((REPORTS - 2)) REPORT((REPORTS - 1))
    :: d_step { life < REBOOTS -> printf("the relay reboots\n");
#ifdef MUTANT_REPLACED_CHILD_IS_FORGOTTEN
                counts[2 + life] = 0;
#endif
                life++; relay_votes = 0; unsent = 0; unsent_count = 0; check() }
    :: d_step { !has_flooded_again -> printf("the leader floods again\n"); has_flooded_again = 1;
#ifndef MUTANT_NEW_WAVE_FORGETS_THE_COUNTS
                add_up(); carried = total;
#endif
                for (child : 0 .. CHILDREN - 1) { counts[child] = 0 }
                check() }
    od
}
