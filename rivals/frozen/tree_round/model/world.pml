/* Everything that can happen, in any order.
 *
 * No step is ever forced. A mote that is frozen, cut off or destroyed is one that takes no step for a
 * while or for good, and a lost frame is a step not taken. A repeated frame is a step taken late: an
 * assignment or a decision stays on the air while any mote waits for it, and a roster for ever.
 */

#ifdef OLD_RULES
#include "old_rules.pml"
#else
#include "new_rules.pml"
#endif
#include "reduction.pml"
#include "promises.pml"

/* A step of mote m. */
#define STEP(guard) d_step { !is_over && !M.is_retired && (guard) -> slot = M.round;
#define END ; settle() }

inline settle() {
    end_rounds();
    find_closed();
    for (i : 0 .. MOTES - 1) {
#ifdef DOUBT
        end_doubt(i);
#endif
        if
        :: MAY_ADMIT(i) -> admit(i)
        :: else
        fi
    }
    check_promises();
    normalise()
}

#include "rounds.pml"

/* Faults */

inline reboot(m) {
    leave(m);
#ifdef GOAL
    M.has_rebooted = present;
#endif
    boot(m)
}

inline copy(from, to) {
    to.version = from.version;
    to.holds = from.holds;
    to.lost_until = from.lost_until;
    to.cleared_boot = from.cleared_boot;
    to.is_in_doubt = false;
    to.last_vote = from.last_vote
}

inline restore(m, image) {
    copy(image, M.flash);
    reboot(m)
}

hidden Flash blank;

inline wipe(m) {
    restore(m, blank);
#ifdef GOAL
    M.was_wiped = true;
#endif
    boot_blank(m)
}

#define HAS_SNAPSHOTS (M.may_lose && M.is_observed)
#define SNAPSHOT(s) STEP(HAS_SNAPSHOTS) \
    printf("snapshot %d of %c\n", s, WHO); copy(M.flash, M.snapshot[s]) END
#define ROLL_BACK(s) STEP(HAS_SNAPSHOTS) \
    printf("%c rolls back to snapshot %d\n", WHO, s); restore(m, M.snapshot[s]) END

/* All that other motes can notice of a rollback is the boot, and the roster. */
#define RELAPSE(v) STEP(M.may_lose && !M.is_observed && v < M.flash.version) \
    printf("%c rolls back to roster %d\n", WHO, v); M.flash.version = v; M.flash.is_in_doubt = false; \
    reboot(m) END

inline suffer_fault(m) {
    if
    :: STEP(M.may_crash) printf("%c crashes\n", WHO); reboot(m) END
    :: STEP(retired < RETIREMENTS)
        printf("%c is retired\n", WHO); retired++; leave(m); M.is_retired = true END
#if LOSING
    :: STEP(M.may_lose) printf("%c is wiped\n", WHO); wipe(m) END
    :: STEP(M.may_lose && M.flash.holds) printf("%c erases the batch\n", WHO); erase(m) END
#ifdef COPIES
    :: STEP(M.may_lose) printf("%c gets its first image back\n", WHO); restore(m, blank); boot_first_image(m) END
#endif
#ifndef WIPES_ONLY
    :: RELAPSE(1)
    :: RELAPSE(2)
    :: SNAPSHOT(0)
    :: ROLL_BACK(0)
#if SNAPSHOTS > 1
    :: SNAPSHOT(1)
    :: ROLL_BACK(1)
#endif
#endif
#endif
    fi
}

/* Rosters */

inline hear_roster(m, v) {
    printf("%c adopts roster %d\n", WHO, v);
    adopt(m, v);
    M.newest = (v > M.newest -> v : M.newest)
}

#define ADOPT(v) STEP(M.flash.version < v && v <= standing) hear_roster(m, v) END

/* From the drone or a neighbour, each mote in its own time: so a roll call is cut short anywhere. */
inline learn_roster(m) {
    if
    :: ADOPT(1)
    :: ADOPT(2)
    :: ADOPT(3)
    fi
}

#define ANSWERS(m) (answered >> (m) & 1 && !mote[m].is_retired)

inline make_roster() {
    standing++;
    size[standing] = in_all;
    printf("a roll call makes roster %d, which is without", standing);
    for (i : 0 .. MOTES - 1) {
        mote[i].seen_blind = false;
        mote[i].rosters = mote[i].rosters | ANSWERS(i) << standing;
        if
        :: !ANSWERS(i) -> printf(" %c", label[i])
        :: else
        fi
    }
    printf(".\n");
#ifdef TELLS_ALL
    for (i : 0 .. MOTES - 1) {
        if
        :: ANSWERS(i) -> hear_roster(i, standing)
        :: else
        fi
    }
#endif
}

proctype RollCalls() {
    byte answered;  /* a bit for each mote */
    do
    :: atomic {
        !is_over && standing < ROLL_CALLS ->
        select (answered : 1 .. EVERY_MOTE);
        d_step {
            in_all = 0; of_roster = 0; gone = 0;
            for (i : 0 .. MOTES - 1) {
                in_all = in_all + ANSWERS(i);
                of_roster = of_roster + (ANSWERS(i) && IS_ON(i, standing));
                gone = gone + (mote[i].is_retired && IS_ON(i, standing))
            }
            if
            :: ROLL_CALL_STANDS -> make_roster()
            :: else
            fi;
            answered = 0;
            settle()
        }
    }
    od
}

proctype AtMote(byte m) {
    byte others;    /* these two are the choices of a whole round */
    bit watched;
    do
    :: take_part(m)
    :: learn_roster(m)
    :: suffer_fault(m)
    od
}

init {
    byte m;
    atomic {
        d_step {
            size[0] = MOTES - ADDED;
            for (i : 0 .. MOTES - 1) {
                label[i] = 'a' + i;
                mote[i].is_added = i >= MOTES - ADDED;
                mote[i].rosters = !mote[i].is_added;
#ifdef OBSERVED
                mote[i].is_observed = i == OBSERVED;
#else
                mote[i].is_observed = true;
#endif
                mote[i].may_crash = i < CRASHING;
                mote[i].may_lose = i < LOSING;
                /* An added mote takes no step until it is placed. To boot now makes it current soonest. */
                if
                :: mote[i].is_added -> boot(i)
                :: else -> deploy(i)
                fi
            }
            normalise()
        }
        for (m : 0 .. MOTES - 1) { run AtMote(m) }
        run RollCalls()
    }
}
