"""The two things that can hold sealing up through no fault of the protocol, and that a report must name: a
neck whose frame budget binds, and a lasting split."""

from collections import defaultdict
from typing import NamedTuple

from frostline.audit.history import History
from frostline.audit.record import Motes
from frostline.formats.survey import FRAMES_PER_HOUR

BINDING_FRAMES = 0.9 * FRAMES_PER_HOUR  # a mote's limiter has to stop somewhat short of the budget
_MOST_NECK_SHARE = 0.1  # of the motes: any more at their budget is a protocol that is too loud, not a neck
_MOST_KNOTS = 50


class Neck(NamedTuple):
    hour: int
    description: str
    place_m: list[float]


def binding_necks(history: History) -> list[Neck]:
    """Knots of motes at their budget which, with their neighbours, alone join two sides of the basin."""
    record = history.record
    binding = defaultdict(list)
    for row in record.radio:
        if row.peak_frames >= BINDING_FRAMES:
            binding[row.hour].append(row.mote)
    necks = []
    for hour, motes in sorted(binding.items()):
        spell = history.spell(hour + 0.5)
        joined = history.joined[spell]
        graph = history.graph(spell, joined)
        for knot in history.parts(spell, history.mask(motes) & joined, _MOST_KNOTS):
            sides = history.parts(spell, joined & ~history.mask([*knot, *graph[knot].indices]), 2)
            is_narrow = len(knot) <= _MOST_NECK_SHARE * len(joined)
            if is_narrow and len(sides) == 2 and 6 * len(sides[1]) > record.survey.quorum:
                between = f"between {len(sides[0]):,} and {len(sides[1]):,} motes"
                description = f"the frame budget binds at a neck, {_describe(history, knot)}, {between}"
                necks.append(Neck(hour, description, record.positions_m[knot].mean(axis=0).tolist()))
    return necks


def lasting_split(history: History) -> str | None:
    """Living motes of the roster, too many to seal without, that are still cut off as the run ends."""
    cut_off = history.up & history.roster & ~history.joined
    split = 3 * cut_off.sum(axis=1) > 2 * history.record.survey.quorum
    if not split[-1]:
        return None
    since, last = history.stretches(split)[-1][0], len(split) - 1
    parts = " and ".join(_describe(history, part) for part in history.parts(last, history.up[last], 2))
    return (
        f"a lasting split since hour {since:g}, which no roll call cures: {cut_off[-1].sum():,} living motes"
        f" are cut off, and the largest parts are {parts}"
    )


def _describe(history: History, motes: Motes) -> str:
    x_m, y_m = history.record.positions_m[motes].mean(axis=0)
    who = f"mote {motes[0]}" if len(motes) == 1 else f"{len(motes):,} motes"
    return f"{who} round ({x_m:.0f}, {y_m:.0f})"
