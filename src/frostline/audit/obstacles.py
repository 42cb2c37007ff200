"""A lasting split, which holds sealing up through no fault of the protocol, and which a report must name."""

from frostline.audit.history import History
from frostline.audit.record import Motes


def lasting_split(history: History) -> str | None:
    """Living motes of the roster, too many to seal without, that are still cut off as the run ends."""
    cut_off = history.up & history.roster & ~history.joined
    split = 3 * cut_off.sum(axis=1) > 2 * history.record.survey.quorum
    if not split[-1]:
        return None
    since, last = history.stretches(split)[-1][0], len(split) - 1
    parts = " and ".join(describe(history, part) for part in history.parts(last, history.up[last], 2))
    return (
        f"a lasting split since hour {since:g}, which no roll call cures: {cut_off[-1].sum():,} living motes"
        f" are cut off, and the largest parts are {parts}"
    )


def describe(history: History, motes: Motes) -> str:
    x_m, y_m = history.record.positions_m[motes].mean(axis=0)
    who = f"mote {motes[0]}" if len(motes) == 1 else f"{len(motes):,} motes"
    return f"{who} round ({x_m:.0f}, {y_m:.0f})"
