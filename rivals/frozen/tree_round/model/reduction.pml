/* States that differ in nothing that matters are made equal, after each step. No rule is here.
 *
 * Motes are sorted, since none is special. Rounds are renamed, since the rules only ask whether two names
 * are equal. That leaves finitely many states, however many rounds there are.
 */

c_code {
    enum { ALONE = 254, NAMES_A_MOTE = 1 + SNAPSHOTS };

    static uchar *name_at(int m, int which) {
        return which ? &now.mote[m].snapshot[which - 1].last_vote : &now.mote[m].flash.last_vote;
    }

    static void swap(void *a, void *b, size_t bytes) {
        char spare[bytes];
        memcpy(spare, a, bytes);
        memcpy(a, b, bytes);
        memcpy(b, spare, bytes);
    }

    static void sort_motes(void) {
        size_t bytes = sizeof now.mote[0];
        for (int m = 1; m < MOTES; m++)
            for (int at = m; at && memcmp(&now.mote[at - 1], &now.mote[at], bytes) > 0; at--) {
                swap(&now.mote[at - 1], &now.mote[at], bytes);
                swap(&label[at - 1], &label[at], 1);
            }
    }
}

#ifndef OLD_RULES
c_code {
    /* Of a mote that is not observed, the last vote matters only if it may be a witness. */
    static int is_read(int m) {
        return now.mote[m].is_observed || now.mote[m].is_on_every_roster || now.mote[m].stage == VOTED;
    }

    /* A name that fewer than a quorum of witnesses still have can never be part of a proof of continuity,
     * so who else has it makes no difference. A mote becomes a witness only with the name of a round
     * that is under way.
     */
    static void part_dead_names(void) {
        uchar witnesses[256] = {[NO_VOTE] = QUORUM};
        for (int r = 0; r < ROUNDS; r++)
            witnesses[now.rounds[r].name] = witnesses[now.rounds[r].previous] = QUORUM;
        for (int m = 0; m < MOTES; m++) witnesses[*name_at(m, 0)] += now.mote[m].is_on_every_roster;
        for (int m = 0; m < MOTES; m++)
            for (int which = 0; which < (now.mote[m].is_observed ? NAMES_A_MOTE : 1); which++)
                if (witnesses[*name_at(m, which)] < WITNESSES_MIN || !is_read(m))
                    *name_at(m, which) = ALONE;
    }

    static void shrink(uchar *name, uchar *renamed, uchar *used) {
        if (*name == ALONE || (*name != NO_VOTE && !renamed[*name])) renamed[*name] = ++*used;
        *name = renamed[*name];
    }

    static void shrink_names(void) {
        uchar renamed[256] = {0}, used = 0;
        for (int r = 0; r < ROUNDS; r++) {
            shrink(&now.rounds[r].name, renamed, &used);
            shrink(&now.rounds[r].previous, renamed, &used);
        }
        for (int m = 0; m < MOTES; m++)
            for (int which = 0; which < NAMES_A_MOTE; which++) shrink(name_at(m, which), renamed, &used);
    }
}
#endif

#ifdef OBSERVED
#define MATTERS(m) (mote[m].is_observed && !(is_sealed && mote[m].is_excused && mote[m].stage == IDLE))
#define ENOUGH 1
#else
#define MATTERS(m) true
#define ENOUGH QUORUM
#endif
#define MAY_BE_BLIND(m) (!mote[m].flash.holds || mote[m].may_lose || mote[m].seen_blind)

inline normalise() {
#ifndef GOAL
    /* No rule lets one mote's timestamps bear on another, so they are kept only if a check reads them. */
    n = 0;
    for (i : 0 .. MOTES - 1) {
        if
        :: MATTERS(i) && MAY_BE_BLIND(i) -> n++
        :: else ->
            forget_timestamps(i);
            mote[i].flash.holds = mote[i].flash.holds && mote[i].is_observed;
            mote[i].is_excused = mote[i].is_excused && mote[i].is_observed
        fi
    }
    is_over = is_over || n < ENOUGH;
#endif
    if
    :: is_over -> c_code { memset(now.mote, 0, sizeof now.mote); memset(now.rounds, 0, sizeof now.rounds); }
    :: else
    fi;
#ifdef OLD_RULES
    c_code { sort_motes(); }    /* serials are compared by size, so they stay */
#else
    c_code { part_dead_names(); sort_motes(); shrink_names(); }
#endif
}
