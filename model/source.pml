/* A source's seals (mote/source.py and mote/store/readings.py): none hides a pending reading, and each is told.
 *
 * RAM has only a count of a segment's pending readings. A segment with none is skipped, and erased without a look.
 * Pages overlap, so a reading may seal any number of times. The write of its flag may fail, having landed or not,
 * and is then owed. With FAULTS a read may fail too, and a flag may go back.
 */

#ifndef FAULTS
#define FAULTS 0
#endif

#define READINGS 4
#define NONE 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

byte accepted, flagged, unsynced;           /* flash */
byte count, owed = NONE, flagging = NONE;   /* RAM */
byte told, in_sealed_page;                  /* no part of the mote */
bit is_unreadable;

#define UNFLAGGED (accepted & ~flagged)

#if defined(MUTANT_SECOND_SEAL_COUNTS) || defined(MUTANT_EVERY_SEAL_COUNTS_DOWN)
#define HAS_SEALED false
#elif defined(MUTANT_FAILED_FLAG_PASSES_FOR_A_SEAL)
#define HAS_SEALED HAS(flagged, owed)
#else
#define HAS_SEALED (HAS(flagged, owed) && owed != flagging)
#endif
#if defined(MUTANT_COUNT_ALONE_EMPTIES) || defined(MUTANT_EVERY_SEAL_COUNTS_DOWN)
#define MAY_HAVE_PENDING false
#elif defined(MUTANT_UNREAD_IS_EMPTY)
#define MAY_HAVE_PENDING (UNFLAGGED && !is_unreadable)
#else
#define MAY_HAVE_PENDING (UNFLAGGED || is_unreadable)
#endif

inline seal() {
    if
    :: HAS_SEALED
    :: else ->
        flagged = flagged | BIT(owed);
        unsynced = 0;
        count = (count > 1 || (count && !MAY_HAVE_PENDING) -> count - 1 : count);
        flagging = NONE;
        told = told | BIT(owed)
    fi;
    if
    :: !count && (accepted & ~in_sealed_page) -> printf("a pending reading is hidden\n"); assert(false)
    :: !HAS(told, owed) -> printf("a seal is not told\n"); assert(false)
    :: !FAULTS && count && count != SIZE(UNFLAGGED) -> printf("the count is wrong\n"); assert(false)
    :: else
    fi;
#ifdef GOAL_A_SEGMENT_EMPTIES
    assert(count || SIZE(accepted) < READINGS);
#endif
    owed = NONE
}

inline fail(has_landed) {
    printf("the write of a flag fails\n");
    flagging = owed;
    unsynced = unsynced | (has_landed * BIT(owed) & ~flagged);
    flagged = flagged | unsynced
}

/* A boot tells every flag again. */
inline boot(lost) {
    printf("the source reboots\n");
    flagged = flagged & ~lost;
    unsynced = 0;
    count = SIZE(UNFLAGGED);
    told = told | flagged;
    owed = NONE;
    flagging = NONE
}

#define READING(r) \
    :: d_step { accepted == BIT(r) - 1 -> accepted = accepted | BIT(r); count++ } \
    :: d_step { HAS(accepted, r) && owed == NONE -> printf("a page with reading %d seals\n", r); \
                in_sealed_page = in_sealed_page | BIT(r); owed = r } \
    :: d_step { FAULTS && HAS(flagged, r) -> printf("a flag goes back\n"); flagged = flagged & ~BIT(r) }

init {
    do
    READING(0) READING(1) READING(2) READING(3)
    :: d_step { owed != NONE -> seal() }
    :: d_step { owed != NONE && !HAS_SEALED -> fail(0) }
    :: d_step { owed != NONE && !HAS_SEALED -> fail(1) }
    :: d_step { boot(0) }
    :: d_step { boot(unsynced) }
    :: d_step { FAULTS -> printf("reads fail, or work again\n"); is_unreadable = !is_unreadable }
    od
}
