"""What it costs to code a page so that it is held and can seal later: `python -m benchmarks.held_pages`.

It is arithmetic on the seal's own bound, and plays nothing. journal/late-seal.md explains the table.
"""

from dataclasses import replace

from frostline.formats.config import MoteConfig
from frostline.formats.survey import Survey
from frostline.mote import thin_bound
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.seal_bound import usual_slack
from frostline.mote.sizes import room_of, shape_of, usual_bytes
from frostline.mote.thin_bound import PART_BYTES_MAX, Plan

_MB = 1 << 20
_SMALL = Survey("", 25, 240, DEFAULT_PROTOCOL, b"", 48, 12, 4, flash_bytes=4 * _MB, record_bytes=28)
_MIDDLE = Survey("", 300, 80, DEFAULT_PROTOCOL, b"", 720)
_LARGE = Survey("", 3_000, 800, DEFAULT_PROTOCOL, b"", 720)
# Each survey with the motes that survive.
CASES = (
    (_SMALL, 15),
    (_SMALL, 13),
    (_MIDDLE, 200),
    (_MIDDLE, 120),
    (replace(_MIDDLE, readings_per_hour=300, chosen_quorum=92, flash_bytes=_MB), 200),
    (_LARGE, 1_800),
    (_LARGE, 1_200),
    (_LARGE, 950),
)
_EXTRA_BYTES = 7  # in each page's record: its bound, its places and its plan's number


def held_plan(config: MoteConfig, present: int) -> Plan | None:
    """The cheapest that is held if a few fail to vote, and seals later if a third of a quorum lack it."""
    others = max(present - 1 - usual_slack(config.quorum), config.quorum)
    blind = min(-(-3 * others // 5), config.quorum - config.quorum // 3) - 1
    return thin_bound.choose(config.stripe_motes, blind, shape_of(config), config.quorum, PART_BYTES_MAX)


def main() -> None:
    print("| motes | k | quorum | alive | usual | to seal now | held | m | may lack it | usual/h | held/h |")
    print("|" + " --: |" * 11)
    for survey, alive in CASES:
        config = survey.config_of(0)
        shape, room, usual = shape_of(config), room_of(config), usual_bytes(config)
        absent, plan = survey.motes - alive, held_plan(config, alive)
        assert plan
        now = thin_bound.choose_with_slack(alive, absent, shape, config.quorum, PART_BYTES_MAX)
        sums_bytes = survey.readings_per_hour * room.filled_bytes / shape.readings
        pages = 3_600 / PERIOD_MAX_S  # an hour, in each of these surveys
        held_bytes = room.hour_bytes + sums_bytes * (plan.batch_bytes / usual - 1) + pages * _EXTRA_BYTES
        cells = survey.motes, survey.readings_per_hour, config.quorum, alive, usual
        cells += (
            now.batch_bytes if now else "never",
            plan.batch_bytes,
            plan.blind_max(),
            plan.spared(config.quorum),
        )
        print("|", " | ".join(map(str, (*cells, room.hour_bytes, round(held_bytes)))), "|")


if __name__ == "__main__":
    main()
