/* A change of the mesh key, against a thief (docs/design.md). Each MUTANT_ breaks one rule of mote/keys.py.
 *
 * The thief has a mote, and so the first key and any that the drone gives that mote. With a key it can forge
 * any roster, and any message of a round. It can also hold back a grant, and repeat it, within its visit.
 * No step is ever forced, so the drone may fall anywhere and a mote may sleep through anything.
 */

#define MOTES 2         /* honest ones; only the first is wiped or rolled back, or has its grants held back */
#define EPOCHS 2        /* changes of key */
#define VERSIONS 1      /* true rosters after the first; the thief may name one more */
#define NONE 3          /* as an epoch */

typedef Flash {
    unsigned used : 2;      /* the epoch of its key */
    unsigned next : 2;      /* higher while it keeps a next key */
    unsigned version : 2;   /* of its roster */
    bit is_false            /* that roster */
}

typedef Mote {
    Flash flash;
    /* RAM */
    bit is_misled;          /* in its round, by the thief or by a mote that was */
    bit is_helping;         /* it holds a message of theirs for a neighbour, and will sign it anew */
    bit is_visited;
    bit is_as_visit_found_it;   /* its roster */
    /* The grant that is on the air for it, if the epoch is not 0. */
    unsigned epoch : 2;
    bit is_in_use;
    unsigned roster_version : 2
}

Mote mote[MOTES];
Flash snapshot;
byte standing, in_use, newest;  /* the drone's record */
bit is_retired;                 /* the thief's mote */
byte safe_from = NONE;          /* the first epoch that was made after that */
byte stolen = 1;                /* a bit for each epoch whose key the thief has */
bit was_mended;                 /* a false roster was dropped; kept only for the goal */

#define M mote[m]
#define F mote[m].flash
#define OTHER mote[1 - m]
#define HAS_NEXT_KEY (F.next > F.used)
#define IS_STOLEN(epoch) (stolen >> (epoch) & 1)

#ifdef MUTANT_GOSSIP_WHILE_CHANGING
#define TAKES_ROSTERS true
#else
#define TAKES_ROSTERS (!HAS_NEXT_KEY)
#endif
#ifdef MUTANT_KEY_WITH_ANY_ROSTER
#define HAS_DRONES_ROSTER (F.version >= M.roster_version)
#else
#define HAS_DRONES_ROSTER (F.version == M.roster_version && !F.is_false)
#endif
#ifdef MUTANT_DROPS_ANY_ROSTER
#define MAY_DISCARD (M.roster_version <= F.version)
#else
#define MAY_DISCARD (M.roster_version <= F.version && M.is_as_visit_found_it)
#endif
#ifdef MUTANT_GRANTS_TO_THE_RETIRED
#define THIEF_IS_VISITED true
#else
#define THIEF_IS_VISITED (!is_retired)
#endif

#define INSTALL(v, is_forged) F.version = v; F.is_false = is_forged; M.is_as_visit_found_it = false

inline use_next(m) {
    printf("%d uses key %d\n", m, F.next);
#ifndef MUTANT_STAYS_IN_ITS_ROUND
    M.is_misled = false;
#endif
#ifndef MUTANT_HELPER_KEEPS_A_MESSAGE
    M.is_helping = false;
#endif
    F.used = F.next
}

inline take_grant(m) {
    printf("%d hears a grant of key %d\n", m, M.epoch);
    if
    :: M.epoch > F.next && HAS_DRONES_ROSTER -> F.next = M.epoch
    :: M.epoch > F.next && !HAS_DRONES_ROSTER && MAY_DISCARD ->
        assert(F.is_false);     /* to forget a true roster could open a closed one again */
#ifdef GOAL
        was_mended = true;
#endif
        INSTALL(0, false)
    :: else
    fi;
    if
    :: M.is_in_use && HAS_NEXT_KEY && F.next == M.epoch -> use_next(m)
    :: else
    fi
}

inline end_visit(m) {
    M.is_visited = false; M.is_as_visit_found_it = false;
    M.epoch = 0; M.is_in_use = false; M.roster_version = 0
}

inline boot(m) {
    M.is_misled = false;
    M.is_helping = false;
    end_visit(m)
}

inline copy(from, to) {
    to.used = from.used; to.next = from.next; to.version = from.version; to.is_false = from.is_false
}

#define OPEN end_visit(m); M.is_visited = true; M.is_as_visit_found_it = true
#define SEND(e) M.epoch = e; M.is_in_use = e == in_use; M.roster_version = standing
#define GRANT(e) d_step { M.is_visited && e -> SEND(e) }
#define GRANT_AT_ONCE(e) d_step { m > 0 && e -> OPEN; SEND(e); take_grant(m); end_visit(m) }
#define FORGE(v) d_step { IS_STOLEN(F.used) && TAKES_ROSTERS && F.version < v -> \
    printf("the thief gives %d a false roster %d\n", m, v); INSTALL(v, true) }

active [MOTES] proctype AtMote() {
    byte m = _pid;
    do
    /* The drone */
    :: d_step { m == 0 -> OPEN }
    :: d_step { F.version < standing -> INSTALL(standing, false) }
    :: GRANT(in_use)
    :: GRANT(newest)
    :: GRANT_AT_ONCE(in_use)
    :: GRANT_AT_ONCE(newest)
    :: d_step { M.epoch -> take_grant(m) }
    /* Its neighbour */
    :: d_step { HAS_NEXT_KEY && (OTHER.flash.used == F.next || IS_STOLEN(F.next)) -> use_next(m) }
    :: d_step { OTHER.flash.used == F.used && TAKES_ROSTERS && F.version < OTHER.flash.version ->
        INSTALL(OTHER.flash.version, OTHER.flash.is_false) }
    :: d_step { OTHER.flash.used == F.used && OTHER.is_misled -> M.is_misled = true }
    :: d_step { OTHER.flash.used == F.used && OTHER.is_helping -> M.is_misled = true }
    :: M.is_misled = false      /* its round ends */
    /* The thief */
    :: FORGE(1)
    :: FORGE(2)
    :: d_step { IS_STOLEN(F.used) -> printf("the thief misleads %d in a round\n", m); M.is_misled = true }
    :: d_step { m > 0 && IS_STOLEN(F.used) -> printf("%d takes a message to pass on\n", m); M.is_helping = true }
    /* Faults */
    :: d_step { boot(m) }
    :: d_step { m == 0 -> printf("0 is wiped\n"); F.used = 0; F.next = 0; F.version = 0; F.is_false = 0; boot(m) }
    :: d_step { m == 0 -> copy(F, snapshot) }
    :: d_step { m == 0 -> printf("0 rolls back\n"); copy(snapshot, F); boot(m) }
    od
}

active proctype Drone() {
    do
    :: d_step { !is_retired -> printf("the thief's mote is retired\n"); is_retired = true }
    :: d_step { newest < EPOCHS ->
        newest++;
        printf("the drone makes key %d\n", newest);
        safe_from = (is_retired && safe_from == NONE -> newest : safe_from) }
    :: in_use = newest      /* a roll call stands, with the same roster or a new one */
    :: d_step { standing < VERSIONS -> in_use = newest; standing++ }
    :: d_step { THIEF_IS_VISITED -> stolen = stolen | 1 << in_use | 1 << newest }
    od
}

#define HAS_NEW_KEY(m) (mote[m].flash.used >= safe_from)
#ifdef GOAL
/* A mote that the thief had given a false roster gets the new key. */
#define IS_WRONG(m) (was_mended && HAS_NEW_KEY(0) && HAS_NEW_KEY(1))
#else
#define IS_WRONG(m) (HAS_NEW_KEY(m) \
    && (IS_STOLEN(mote[m].flash.used) || mote[m].flash.is_false || mote[m].is_misled))
#endif

active proctype Promise() {
    d_step { IS_WRONG(0) || IS_WRONG(1) -> assert(false) }
}
