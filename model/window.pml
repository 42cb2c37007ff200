/* A longer window, handed to the motes one by one (docs/design.md). Each MUTANT_ breaks one rule of
 * mote/resizing.py or drone/state/sizings.py.
 *
 * Time goes in whole steps, and a page seals in each. A mote may erase all that has left the window which it
 * has in RAM. Any quorum must decode, so every mote of the roster must keep all that the drone promises.
 * A mote that has lost flash, or has been off the roster, counts only for what follows its next visit.
 * The drone may carry any of the survey's files, may be killed anywhere, and may miss any mote.
 */

#define MOTES 2
#define END 6
#define FIRST 1         /* the window that motes are provisioned with */
#define LONGEST 3       /* `survey change` may have made any window up to this */
#define NEVER (END + 1)

typedef Mote {
    unsigned flash : 2;         /* its window there, or 0 */
    unsigned ram : 2 = FIRST;
    unsigned keeps_from : 3;
    unsigned counts_from : 3;
    bit is_member = true;
    unsigned recorded : 2       /* by the drone: its window on flash, or 0 */
}

Mote mote[MOTES];
byte now = FIRST;
byte since[LONGEST + 1] = NEVER;    /* by window: the time from which it is promised */

#define M mote[m]
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define OF_MEMBER(m) (mote[m].is_member -> mote[m].recorded : LONGEST)
#define SHORTEST MIN(OF_MEMBER(0), OF_MEMBER(1))

#ifdef MUTANT_ONE_MOTE_IS_ENOUGH
#define GIVEN MAX(mote[0].recorded, mote[1].recorded)
#else
#define GIVEN SHORTEST
#endif
#ifdef MUTANT_PROMISED_FOR_GOOD
#define STANDS(window) (since[window] != NEVER)
#else
#define STANDS(window) (since[window] != NEVER && GIVEN >= (window))
#endif
#ifdef MUTANT_TAKES_A_SHORTER_WINDOW
#define TAKES(window) true
#else
#define TAKES(window) ((window) >= M.flash)
#endif
#ifdef MUTANT_TELLS_WHAT_IS_IN_RAM
#define TOLD M.ram
#else
#define TOLD M.flash
#endif

#define START_OF(window) (STANDS(window) -> MAX(now - (window), since[window]) : now - FIRST)
#define START MIN(START_OF(2), START_OF(3))     /* of the window that is promised now */

#ifdef MUTANT_REACHES_BACK
#define SINCE 0
#else
#define SINCE START
#endif

inline boot() {
    M.ram = MAX(M.flash, FIRST)
}

inline offer(window, is_written) {
    if
    :: TAKES(window) -> M.ram = MAX(M.ram, window); M.flash = (is_written -> window : M.flash)
    :: else
    fi;
    printf("%d is offered %d, and has %d on flash\n", m, window, M.flash)
}

/* At the next take-off or landing, a promise ends for good if some member lacks its window. */
inline end_lapsed() {
#ifndef MUTANT_A_LAPSE_IS_FORGOTTEN
    since[2] = (STANDS(2) -> since[2] : NEVER);
    since[3] = (STANDS(3) -> since[3] : NEVER);
#endif
    skip
}

inline visit(window, is_written) {
    end_lapsed();
    offer(window, is_written);
    M.recorded = TOLD;
    M.counts_from = MIN(M.counts_from, now)
}

active [MOTES] proctype Motes() {
    byte m = _pid;
    do
    :: d_step { printf("%d erases\n", m); M.keeps_from = MAX(M.keeps_from, now - M.ram) }
    :: d_step { printf("%d reboots\n", m); boot() }
    :: d_step { printf("%d is wiped\n", m); M.flash = 0; M.counts_from = NEVER; boot() }
    :: d_step { M.flash > 2 -> printf("%d rolls back\n", m); M.flash = 2; M.counts_from = NEVER; boot() }
    :: d_step { visit(2, true) }
    :: d_step { visit(3, true) }
    :: d_step { visit(2, false) }
    :: d_step { visit(3, false) }
    :: d_step { offer(2, true) }    /* by another team, or by a flight that is killed */
    :: d_step { offer(3, true) }
    :: d_step { mote[1 - m].is_member -> printf("%d is written off\n", m); end_lapsed(); M.is_member = false }
    :: d_step { !M.is_member ->
        printf("%d rejoins\n", m); M.is_member = true; M.recorded = TOLD; M.counts_from = now }
    od
}

active proctype Drone() {
    do
    :: d_step { now < END -> now++; printf("it is %d\n", now) }
    :: d_step { GIVEN > FIRST && !STANDS(GIVEN) ->
        printf("a landing promises %d\n", GIVEN); since[GIVEN] = SINCE }
    od
}

#ifdef GOAL
#define IS_WRONG(m) (START == now - LONGEST && mote[m].counts_from == 0)
#else
#define IS_WRONG(m) (mote[m].is_member && mote[m].keeps_from > MAX(START, mote[m].counts_from))
#endif

active proctype Promise() {
    d_step { IS_WRONG(0) || IS_WRONG(1) -> printf("a promised page is erased\n"); assert(false) }
}
