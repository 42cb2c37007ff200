/* The rules of commit d994524: serial numbers, and motes that are `steady`.
 *
 * They are here to be refuted, which takes neither overlapping rounds nor loss of flash.
 */

#define RULES_RAM \
    bit is_steady; \
    bit rejoined    /* a timestamp, until a round shows that it missed none while off the roster */

#include "state.pml"

#define SERIAL_MAX 6   /* the search goes no further */

inline deploy(m) {
    M.is_steady = true
}

inline boot(m) {
    M.is_steady = false;
    M.rejoined = 0;
    M.booted = present;
    M.missed_until = present
}

inline adopt(m, v) {
    if
    :: !IS_ON(m, M.flash.version) || v != M.flash.version + 1 ->
        printf("  it rejoins\n");
        M.flash.lost_until = M.flash.lost_until || M.missed_until;
        M.rejoined = present
    :: else
    fi;
    M.flash.version = v
}

#define MAY_JOIN(m, v) (mote[m].flash.version <= v)
#define IS_MEMBER(m, r) (mote[m].flash.version == rounds[r].version && IS_ON(m, rounds[r].version))

byte highest_serial;

/* One more than the last if enough steady motes attend, else a number that follows nobody's. */
inline assign(m, r) {
    for (i : 0 .. MOTES - 1) {
        if
        :: mote[i].stage == JOINED ->
            R.holders = R.holders + IS_MEMBER(i, r);
            R.witnesses = R.witnesses + (IS_MEMBER(i, r) && mote[i].is_steady);
            R.previous = (mote[i].flash.last_vote > R.previous -> mote[i].flash.last_vote : R.previous)
        :: else
        fi
    }
    if
    :: !SEALS(r) -> R.name = 0
    :: SEALS(r) && (R.witnesses >= QUORUM || 2 * R.witnesses > size[R.version]) ->
        printf("  enough steady motes attend, so it has the next serial\n");
        R.name = R.previous + 1
    :: else -> R.name = highest_serial + 2
    fi;
    highest_serial = (R.name > highest_serial -> R.name : highest_serial);
    is_over = highest_serial > SERIAL_MAX;
    R.holders = 0
}

inline take_assignment(m, r) {
    M.is_member = IS_MEMBER(m, r)
}

#define MAY_VOTE(r) (rounds[r].name != 0)

inline note_vote(m, r, stored) {
    if
    :: R.name != M.flash.last_vote + 1 ->
        M.missed_until = present;
        M.flash.lost_until = M.flash.lost_until || M.rejoined || M.booted
    :: else
    fi;
    M.is_steady = true;
    M.booted = 0;
    M.rejoined = 0;
    M.flash.last_vote = R.name
}

/* What only the new rules have. */
#define PROVES_CONTINUITY(r) false
#define MAY_ADMIT(m) false
#define admit(m) skip
#define send_report(m, r) skip
#define confirm_continuity(m, r) skip
#define forget_round(m) skip
#define forget_timestamps(m) skip
#define find_closed() closed = 0

#define ROLL_CALL_STANDS (2 * of_roster > size[standing] && of_roster >= QUORUM)

#define IS_CURRENT(m) (HAS_STANDING(m) && !mote[m].flash.lost_until && !mote[m].booted && !mote[m].rejoined)
