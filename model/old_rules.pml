/* The rules of commit d994524: serial numbers, and motes that are `steady`.
 *
 * They are here to be refuted, which takes neither overlapping rounds nor loss of flash.
 */

#define RULES_RAM \
    bit is_steady; \
    bit rejoined    /* a moment, until a round shows that it missed none while off the roster */

#include "state.pml"

#define MOST_SERIAL 6   /* the search goes no further */

inline deploy(m) {
    M.is_steady = true
}

inline boot(m) {
    M.is_steady = false;
    M.rejoined = 0;
    M.booted = present;
    M.missed = present
}

inline adopt(m, v) {
    if
    :: !IS_ON(m, M.flash.version) || v != M.flash.version + 1 ->
        printf("  it rejoins\n");
        M.flash.lost = M.flash.lost || M.missed;
        M.rejoined = present
    :: else
    fi;
    M.flash.version = v
}

#define MAY_JOIN(m, v) (mote[m].flash.version <= v)
#define IS_MEMBER(m, r) (mote[m].flash.version == rounds[r].version && IS_ON(m, rounds[r].version))

byte highest_serial;

/* One more than the last if enough steady motes attend, else a number that follows nobody's. */
inline plan(m, r) {
    for (i : 0 .. MOTES - 1) {
        if
        :: mote[i].stage == JOINED ->
            R.holders = R.holders + IS_MEMBER(i, r);
            R.witnesses = R.witnesses + (IS_MEMBER(i, r) && mote[i].is_steady);
            R.previous = (mote[i].flash.last_pledge > R.previous -> mote[i].flash.last_pledge : R.previous)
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
    is_over = highest_serial > MOST_SERIAL;
    R.holders = 0
}

inline take_seat(m, r) {
    M.is_member = IS_MEMBER(m, r)
}

#define MAY_PLEDGE(r) (rounds[r].name != 0)

inline pledge(m, r, stored) {
    if
    :: R.name != M.flash.last_pledge + 1 ->
        M.missed = present;
        M.flash.lost = M.flash.lost || M.rejoined || M.booted
    :: else
    fi;
    M.is_steady = true;
    M.booted = 0;
    M.rejoined = 0;
    M.flash.last_pledge = R.name
}

/* What only the new rules have. */
#define IS_VOUCHED(r) false
#define MAY_ADMIT(m) false
#define admit(m) skip
#define give_census(m, r) skip
#define vouch(m, r) skip
#define forget_round(m) skip
#define forget_moments(m) skip
#define find_closed() closed = 0

#define ROLL_CALL_STANDS (2 * of_roster > size[standing] && of_roster >= QUORUM)

#define IS_CURRENT(m) (HAS_STANDING(m) && !mote[m].flash.lost && !mote[m].booted && !mote[m].rejoined)
