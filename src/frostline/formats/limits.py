"""What is the same in every survey: sizes, budgets, defaults, and the MAC."""

from frostline.coding.primitives import mac as mac

FORMAT = 10  # raise it with any change of a layout that an older program would misread (version.py)
PAYLOAD_BYTES = 64
FRAME_BYTES = 116
FRAME_MAC_BYTES = 4
FLASH_BYTES = 262_144  # unless a survey gives its motes a multiple of it
FLASH_BYTES_MAX = 64 * FLASH_BYTES
BLOCK_BYTES = 4_096
FRAMES_PER_HOUR = 1_500
HOUR_S = 3_600
DEFAULT_WINDOW_HOURS = 48
WINDOW_S = DEFAULT_WINDOW_HOURS * HOUR_S
DIRECT = "direct"  # the link layer of a radio that is always listening, such as the ideal one
DEFAULT_HOLDERS = 40  # the fewest other motes behind a seal (promise 1)
MOTES_MAX = 1 << 20  # a mote's id has 20 bits
SOURCES_MAX = MOTES_MAX // 4  # in a reading, the first two of those bits are flags (reading.py)
MESH_KEY_BYTES = 32
_ADDED_MAX = 30_000  # in a survey's life. Each id is a bit of the roster, whose index must fit a mote's RAM


def ids_max(deployed: int) -> int:
    """How many mote ids a survey can give out in its life, if it began with `deployed`. None is
    given twice.
    """
    return min(deployed + _ADDED_MAX, SOURCES_MAX)


def quorum_of(readings_per_hour: int) -> int:
    """The default quorum, ⌈1.15 k⌉, in integers so that no rounding can make it one too many."""
    return -(-115 * readings_per_hour // 100)
