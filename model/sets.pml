/* Sets on their way to a page's owner (journal/page-round.md): no vote counts twice, and twins are caught.
 *
 * Devices 0 and 1 have places 0 and 1. With TWIN, device 2 has place 0 too. Two relays and the owner each keep
 * the sets of one wave. Anybody may hand anything to any relay or to the owner, so this covers parents, parcels
 * and detours, loops included. One part of a report arrives at a time, and its answer may be lost.
 *
 * `behind` is no part of the protocol. It follows the devices that a `here` or a `doubled` stands for.
 */

#ifndef TWIN
#define TWIN 0
#endif
#ifndef REBOOTS /* of devices and relays, and replays of a `here` that a relay has forgotten */
#define REBOOTS 0
#endif
#ifndef DEVICES /* as bits. Places do not bear on each other, so the largest search leaves device 1 out */
#define DEVICES (3 + 4 * TWIN)
#endif
#ifndef WAVES
#define WAVES 1
#endif

#define OWNER 2
#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1))
#define PLACE(d) ((d) % 2)
#define PLACES(devices) (((devices) & 3) | ((devices) >> 2))
#define TWINS 5

byte stored, said_here; /* of devices */
byte here[3], holds[3], doubled[3]; /* of places; the owner's `here` is all that it has had */
byte behind[3];
byte wave = 1;
#ifdef MUTANT_VOTES_ARE_SUMMED
byte sum[3];
#define COUNT sum[OWNER]
#else
#define COUNT SIZE(COUNTED)
#endif
#ifdef MUTANT_DOUBLED_IS_COUNTED
#define COUNTED holds[OWNER]
#else
#define COUNTED (holds[OWNER] & ~doubled[OWNER])
#endif
bit was_doubled;

inline check() {
    if
    :: COUNT > SIZE(PLACES(stored)) -> printf("a vote counts twice\n"); assert(false)
    :: (behind[OWNER] & TWINS) == TWINS && HAS(COUNTED, 0) -> printf("twins are counted\n"); assert(false)
    :: !REBOOTS && (doubled[OWNER] & ~TWIN) -> printf("a sound mote is doubled\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_A_REBOOTED_MOTE_COUNTS_AGAIN
    assert(!(was_doubled && HAS(COUNTED, 0)));
    was_doubled = was_doubled || HAS(doubled[OWNER], 0);
#endif
}

inline take_here(to, places, devices) {
#if defined(MUTANT_ONLY_THE_OWNER_COMPARES)
    doubled[to] = doubled[to] | (to == OWNER -> here[to] & places : 0);
#elif !defined(MUTANT_PLAIN_UNION)
    doubled[to] = doubled[to] | (here[to] & places);
#endif
    here[to] = here[to] | places;
    behind[to] = behind[to] | devices
}

inline take_holds(to, places, votes) {
#ifdef MUTANT_VOTES_ARE_SUMMED
    sum[to] = (sum[to] + votes > 3 -> 3 : sum[to] + votes);
#endif
    holds[to] = holds[to] | places
}

/* A `here` is offered to one neighbour only, whether or not it is known to have arrived. */
inline give_up_here(from) {
#ifdef MUTANT_HERE_IS_SENT_AGAIN
    skip
#else
    here[from] = 0;
    behind[from] = 0
#endif
}

inline pass_here(from, to) {
    printf("relay %d hands `here` to %d\n", from, to);
#ifndef MUTANT_DOUBLED_GOES_APART
    doubled[to] = doubled[to] | doubled[from];
#endif
    take_here(to, here[from], behind[from]);
    give_up_here(from)
}

inline next_wave() {
    printf("the owner sends another wave\n");
#ifndef MUTANT_NEW_WAVE_KEEPS_DOUBLED_VOTES
    holds[OWNER] = holds[OWNER] & ~doubled[OWNER];
#endif
    if
    :: (behind[OWNER] & TWINS) == TWINS && HAS(holds[OWNER], 0) ->
        printf("twins are counted\n"); assert(false)
    :: else
    fi;
    wave++;
    said_here = 0;
    forget(0);
    forget(1);
    here[OWNER] = 0;
    doubled[OWNER] = 0;
    behind[OWNER] = 0
}

inline forget(r) {
    here[r] = 0;
    holds[r] = 0;
    doubled[r] = 0;
    behind[r] = 0
}

#ifdef MUTANT_VOTES_ARE_SUMMED
#define VOTES_AT(r) sum[r]
#else
#define VOTES_AT(r) 0
#endif

#define FROM_DEVICE(d, to) \
    :: d_step { HAS(DEVICES, d) && !HAS(said_here, d) -> printf("device %d says `here` to %d\n", d, to); \
                said_here = said_here | BIT(d); take_here(to, BIT(PLACE(d)), BIT(d)); check() } \
    :: d_step { HAS(stored, d) -> printf("device %d votes to %d\n", d, to); \
                take_holds(to, BIT(PLACE(d)), 1); check() }

#define DEVICE(d) \
    FROM_DEVICE(d, 0) FROM_DEVICE(d, 1) FROM_DEVICE(d, OWNER) \
    :: d_step { HAS(DEVICES, d) && !HAS(stored, d) -> stored = stored | BIT(d) } \
    :: d_step { REBOOTS && HAS(said_here, d) -> printf("device %d reboots\n", d); \
                said_here = said_here & ~BIT(d) }

#define FROM_RELAY(r, to) \
    :: d_step { here[r] -> pass_here(r, to); check() } \
    :: d_step { doubled[r] -> doubled[to] = doubled[to] | doubled[r]; check() } \
    :: d_step { holds[r] -> printf("relay %d hands votes to %d\n", r, to); \
                take_holds(to, holds[r], VOTES_AT(r)); check() }

#define RELAY(r) \
    FROM_RELAY(r, (1 - r)) FROM_RELAY(r, OWNER) \
    :: d_step { here[r] -> printf("relay %d sends `here` in vain\n", r); give_up_here(r) } \
    :: d_step { REBOOTS -> printf("relay %d reboots\n", r); forget(r) }

init {
    do
    DEVICE(0) DEVICE(1) DEVICE(2) RELAY(0) RELAY(1)
    :: d_step { wave < WAVES -> next_wave() }
    od
}
