/* Rounds: either step by step and overlapping, or each as one step, which leaves room for more faults. */

inline leave(m) {
    M.stage = IDLE;
    M.round = 0;
    M.is_member = false;
    M.has_relapsed = false;
    forget_round(m)
}

inline join(m, r) {
    M.stage = JOINED;
    M.round = r;
    M.has_relapsed = M.newest > R.version;
    send_report(m, r)
}

inline make_assignment(m, r, has_batch) {
    printf("%c assigns a round under roster %d; the newest is %d\n", WHO, R.version, standing);
    R.is_assigned = true;
    R.is_watched = has_batch;
    if
    :: has_batch ->
        printf("  it has the watched batch\n");
        find_closed();
        closed_in_time = closed;
        present = 1;
        for (i : 0 .. MOTES - 1) { mote[i].is_excused = IS_ON(i, R.version) }
    :: else
    fi;
    assign(m, r)
}

/* Assumption 4: no batch seals on a count that needs members which have lost a later roster. */
#ifdef WITHOUT_ASSUMPTION_4
#define MAY_BE_NEEDED(m, r) true
#else
#define MAY_BE_NEEDED(m, r) (!mote[m].has_relapsed)
#endif

inline store_and_vote(m, r, stored) {
    if
    :: M.is_member -> printf("  %c votes\n", WHO)
    :: else -> printf("  %c votes, but is off the roster\n", WHO)
    fi;
    if
    :: R.is_watched && stored ->
        M.flash.holds = true;
        M.is_excused = M.is_excused && !M.is_member;
        R.holders = R.holders + (M.is_member && MAY_BE_NEEDED(m, r));
        R.in_doubt = R.in_doubt + (M.is_member && MAY_BE_NEEDED(m, r) && M.flash.is_in_doubt)
    :: else
    fi;
    M.stage = VOTED;
    note_vote(m, r, stored)
}

/* A root counts when it chooses, and misses any vote that is lost. So a round may seal, or prove
 * continuity, from the instant that enough have voted. Any other decision changes nothing here.
 */
#define MAY_HEAR_PROOF(m) (mote[m].stage == VOTED && PROVES_CONTINUITY(mote[m].round))

inline hear_decision(m, r) {
    printf("  %c hears that the round proves continuity\n", WHO);
    confirm_continuity(m, r)
}

inline end_rounds() {
    for (j : 0 .. ROUNDS - 1) {
        if
        :: rounds[j].is_watched && !is_sealed && SEALS(j) ->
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

#define OPEN(r) STEP(M.stage == IDLE && !rounds[r].is_open) \
    printf("%c opens round %d\n", WHO, r); rounds[r].is_open = true; rounds[r].version = M.flash.version; \
    join(m, r) END

#define IS_GROWING(r) (rounds[r].is_open && !rounds[r].is_assigned)
#define JOIN(r) STEP(M.stage == IDLE && IS_GROWING(r) && MAY_JOIN(m, rounds[r].version)) \
    printf("  %c joins round %d\n", WHO, r); join(m, r) END

#define IS_ASSIGNED (rounds[M.round].is_assigned)

/* `slot` is the mote's round. Any mote in the tree may be the one that assigns. */
inline take_part(m) {
    if
    :: OPEN(0)
    :: JOIN(0)
#if OVERLAP > 1
    :: OPEN(1)
    :: JOIN(1)
#endif
    :: STEP(M.stage == JOINED && !IS_ASSIGNED) make_assignment(m, slot, false) END
    :: STEP(M.stage == JOINED && !IS_ASSIGNED && !present) make_assignment(m, slot, true) END
    :: STEP(M.stage == JOINED && IS_ASSIGNED)
        printf("  %c hears its assignment\n", WHO); M.stage = ASSIGNED; take_assignment(m, slot) END
    :: STEP(M.stage == ASSIGNED) store_and_vote(m, slot, true) END
    :: STEP(M.stage == ASSIGNED && rounds[M.round].is_watched)
        printf("  %c fails to store the batch\n", WHO); store_and_vote(m, slot, false) END
    :: STEP(MAY_HEAR_PROOF(m)) hear_decision(m, slot); leave(m) END
    :: STEP(M.stage != IDLE) printf("  %c leaves its round\n", WHO); leave(m) END
    fi
}

#else

#define FOR_EACH(condition, action) for (k : 0 .. MOTES - 1) { if :: condition -> action :: else fi }
#define ATTENDS(k) ((2 * others + 1) >> (k + MOTES - m) % MOTES & 1 && !mote[k].is_retired)

/* Mote m is the root, and any others attend. All hear the decision, since that makes the most current. */
inline take_part(m) {
    atomic {
        !is_over && !M.is_retired ->
        select (others : 0 .. EVERY_MOTE / 2);    /* a bit for each mote, counting on from the root */
        if
        :: !present -> watched = true
        :: true
        fi;
        d_step {
            rounds[0].version = M.flash.version;
            FOR_EACH(ATTENDS(k) && MAY_JOIN(k, rounds[0].version), join(k, 0));
            make_assignment(m, 0, watched);
            FOR_EACH(mote[k].stage == JOINED && MAY_VOTE(0),
                     take_assignment(k, 0); store_and_vote(k, 0, true));
            FOR_EACH(MAY_HEAR_PROOF(k), hear_decision(k, 0));
            for (k : 0 .. MOTES - 1) { leave(k) }
            others = 0;
            watched = false;
            settle()
        }
    }
}

#endif
