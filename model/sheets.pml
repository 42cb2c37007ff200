/* A page of sheets (rivals/forest): each number has one content, which was fixed before the page was closed.
 *
 * Two devices may make a sheet. They have one id, so they also stand for twins. Each may reboot and join again,
 * and then has a new nonce and other readings. Drafts, grants and sheets may come late, again, to anybody or
 * never. So relays need no model: whatever a relay passes on, somebody has sent.
 */

#define DEVICES 2
#define NONCES 4
#define SHEETS 2
#define NONE 0
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

byte nonce[DEVICES], draft[DEVICES];   /* RAM. A draft is the number of its content */
byte announced;                        /* the nonces of the drafts that are on the air */
byte sheets, granted[SHEETS];          /* the leader's: each number's nonce */
byte on_air[SHEETS];                   /* each number's content */
byte parts;                            /* a voter's */
byte nonces, contents, contents_at_close;   /* no part of any mote */

#ifdef MUTANT_GRANT_NAMES_AN_ID
#define IS_GRANTED(d, s) (granted[s] != NONE)
#else
#define IS_GRANTED(d, s) (granted[s] == nonce[d])
#endif
#ifdef MUTANT_DRAFT_TAKES_LATE_READINGS
#define MAY_DRAFT(d) true
#else
#define MAY_DRAFT(d) (draft[d] == NONE)
#endif
#ifdef MUTANT_NONCE_OUTLASTS_A_BOOT
#define NEW_NONCE(d) (nonce[d] -> nonce[d] : nonces)
#else
#define NEW_NONCE(d) nonces
#endif
#ifdef MUTANT_ANY_SHEET_MAKES_A_VOTE
#define HAS_ALL (parts != 0)
#else
#define HAS_ALL (sheets && parts == BIT(sheets) - 1)
#endif

inline spread(d, s) {
    printf("device %d spreads content %d as sheet %d\n", d, draft[d], s);
    if
    :: on_air[s] != NONE && on_air[s] != draft[d] -> printf("a sheet has two contents\n"); assert(false)
    :: draft[d] > contents_at_close -> printf("a sheet is younger than its page\n"); assert(false)
    :: else -> on_air[s] = draft[d]
    fi
}

#define GRANT(n) \
    :: d_step { !contents_at_close && HAS(announced, n) && sheets < SHEETS && granted[0] != n -> granted[sheets] = n; sheets++ }

#define SPREAD(d, s) \
    :: d_step { contents_at_close && draft[d] != NONE && IS_GRANTED(d, s) -> spread(d, s) }

#define DEVICE(d) \
    :: d_step { nonces < NONCES -> printf("device %d boots and joins\n", d); \
                nonces++; nonce[d] = NEW_NONCE(d); draft[d] = NONE } \
    :: d_step { nonce[d] != NONE && MAY_DRAFT(d) && contents < NONCES -> contents++; draft[d] = contents; \
                announced = announced | BIT(nonce[d]) } \
    SPREAD(d, 0) SPREAD(d, 1)

#define HEAR(s) \
    :: d_step { on_air[s] != NONE -> parts = parts | BIT(s) }

init {
    do
    DEVICE(0) DEVICE(1)
    GRANT(1) GRANT(2) GRANT(3) GRANT(4)
    :: d_step { sheets && !contents_at_close -> printf("the leader closes the page\n"); contents_at_close = contents }
    HEAR(0) HEAR(1)
    :: d_step { HAS_ALL -> printf("a mote votes\n");
                if
                :: parts != BIT(sheets) - 1 -> printf("a voter lacks a sheet\n"); assert(false)
                :: else
                fi;
#ifdef GOAL_A_VOTE_FOR_TWO_SHEETS
                assert(sheets < SHEETS)
#endif
       }
    od
}
