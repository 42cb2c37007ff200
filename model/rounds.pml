/* Rounds: either step by step and overlapping, or each as one step, which leaves room for more faults. */

/* Assumption 4: no round seals in which a member pledged that has lost a later roster. */
#ifdef WITHOUT_ASSUMPTION_4
#define ENDS_SEALED(r) SEALS(r)
#else
#define ENDS_SEALED(r) (SEALS(r) && !rounds[r].has_relapsed)
#endif

inline leave(m) {
    M.stage = IDLE;
    M.round = 0;
    M.is_counted = false;
    forget_round(m)
}

inline join_census(m, r) {
    M.stage = JOINED;
    M.round = r;
    join(m, r)
}

inline make_plan(m, r, v, has_batch) {
    printf("%c plans a round under roster %d; the newest is %d\n", WHO, v, standing);
    if
    :: has_batch ->
        printf("  it has the watched batch\n");
        find_closed();
        closed_in_time = closed;
        present = 1
    :: else
    fi;
    R.is_planned = true;
    R.is_watched = has_batch;
    R.version = v;
    plan(m, r)
}

inline store_and_pledge(m, r, stored) {
    M.flash.holds = M.flash.holds || (R.is_watched && stored);
    if
    :: MAY_PLEDGE(m, r) ->
        if
        :: M.is_counted -> printf("  %c pledges\n", WHO)
        :: else -> printf("  %c pledges as a guest\n", WHO)
        fi;
        R.holders = R.holders + (M.is_counted && stored);
        R.has_relapsed = R.has_relapsed || (M.is_counted && M.newest > R.version);
        M.stage = PLEDGED;
        pledge(m, r, stored)
    :: else -> M.missed = present; leave(m)
    fi
}

/* A root counts at some time of its own choosing, and misses any pledge that is lost. So a round may seal,
 * or be vouched, from the moment that enough have pledged. A verdict that is not vouched changes nothing.
 */
#define MAY_HEAR_VOUCHED(m) (mote[m].stage == PLEDGED && ENDS_SEALED(mote[m].round) && IS_VOUCHED(mote[m].round))

inline take_verdict(m) {
    printf("  %c hears that the round is vouched\n", WHO);
    hear_verdict(m)
}

inline end_rounds() {
    for (j : 0 .. ROUNDS - 1) {
        if
        :: rounds[j].is_watched && !is_sealed && ENDS_SEALED(j) ->
            printf("  the watched batch is sealed\n");
            is_sealed = true
        :: else
        fi;
        n = 0;
        for (i : 0 .. MOTES - 1) { n = n + (mote[i].stage != IDLE && mote[i].round == j) }
        if
        :: n == 0 ->
            is_over = is_over || (rounds[j].is_watched && !is_sealed);
            c_code { memset(&now.rounds[j], 0, sizeof now.rounds[j]); }
        :: else
        fi
    }
}

#if OVERLAP

#define JOIN(r) STEP(r < ROUNDS && M.stage == IDLE && !rounds[r].is_planned) \
    printf("%c joins census %d\n", WHO, r); join_census(m, r) END

/* The root may have adopted a later roster since it began the round. */
#define MAY_PLAN(v) (M.stage == JOINED && !rounds[M.round].is_planned && v <= M.flash.version)
#define PLAN(v) STEP(MAY_PLAN(v)) make_plan(m, slot, v, false) END \
    :: STEP(MAY_PLAN(v) && !present) make_plan(m, slot, v, true) END

proctype Rounds(byte m) {
    do
    :: JOIN(0)
#if OVERLAP > 1
    :: JOIN(1)
#endif
    :: PLAN(0)
    :: PLAN(1)
    :: PLAN(2)
    :: STEP(M.stage == JOINED && rounds[M.round].is_planned)
        printf("  %c hears its plan\n", WHO); M.stage = SEATED; take_seat(m, slot) END
    :: STEP(M.stage == SEATED) store_and_pledge(m, slot, true) END
    :: STEP(M.stage == SEATED && rounds[M.round].is_watched)
        printf("  %c fails to store the batch\n", WHO); store_and_pledge(m, slot, false) END
    :: STEP(MAY_HEAR_VOUCHED(m)) take_verdict(m); leave(m) END
    :: STEP(M.stage != IDLE) printf("  %c leaves its round\n", WHO); leave(m) END
    od
}

#else

#define FOR_EACH(condition, action) for (k : 0 .. MOTES - 1) { if :: condition -> action :: else fi }

/* Mote m is the root, and any others attend. All hear the verdict, since that makes the most current. */
proctype Rounds(byte m) {
    byte others;    /* a bit for each mote, counting on from the root */
    bit watched;
    do
    :: atomic {
        !is_over && !M.is_retired ->
        select (others : 0 .. EVERY_MOTE / 2);
        if
        :: !present -> watched = true
        :: true
        fi;
        d_step {
            FOR_EACH((2 * others + 1) >> (k + MOTES - m) % MOTES & 1 && !mote[k].is_retired, join_census(k, 0));
            n = M.flash.version;
            make_plan(m, 0, n, watched);
            FOR_EACH(mote[k].stage == JOINED, take_seat(k, 0); store_and_pledge(k, 0, true));
            FOR_EACH(MAY_HEAR_VOUCHED(k), take_verdict(k));
            for (k : 0 .. MOTES - 1) { leave(k) }
            others = 0;
            watched = false;
            settle()
        }
    }
    od
}

#endif
