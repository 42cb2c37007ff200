"""A drone that takes its first meeting with each mote to have been at hour 0.

No mote vouches for the time before that meeting. With this, a test need not begin with a flight and a
window's wait, and the drone has the most chances to call an hour complete.
`python -m tests.support.met_at_once` runs `frostline` so.
"""

from dataclasses import replace
from unittest import mock

import pytest

from frostline.cli.main import main
from frostline.drone.collector import Collector
from frostline.drone.runs import MoteLog
from frostline.drone.state import SurveyState

_NOTE_LIFE = SurveyState.note_life
_JUDGE = Collector._judge
_CERTAIN = Collector.certain_since_s


def _note_life(
    rosters: SurveyState, mote: int, life: int, now_s: float | None, is_another: bool = False
) -> bool:
    return _NOTE_LIFE(
        rosters, mote, life, now_s if mote in rosters.devices.lives or is_another else 0, is_another
    )


def _from_hour_0(collector: Collector, logs: dict[int, MoteLog]):
    """A first boot was at hour 0. Its first record opens the second run."""
    logs = dict(logs)
    for mote, log in logs.items():
        if collector._indexes[mote].is_from_birth and not collector._rosters.devices.replaced_s.get(mote):
            logs[mote] = replace(
                log, runs=[*(replace(run, since_s=0) for run in log.runs[:2]), *log.runs[2:]]
            )
    return logs


def _judge(collector: Collector, logs: dict[int, MoteLog], *rest):
    return _JUDGE(collector, _from_hour_0(collector, logs), *rest)


def _certain_since_s(collector: Collector, survey):
    with mock.patch.object(collector, "_logs", _from_hour_0(collector, collector._logs)):
        return _CERTAIN(collector, survey)


def meet_at_once(patch: pytest.MonkeyPatch, is_wanted: bool = True) -> None:
    patch.setattr(SurveyState, "note_life", _note_life if is_wanted else _NOTE_LIFE)
    patch.setattr(Collector, "_judge", _judge if is_wanted else _JUDGE)
    patch.setattr(Collector, "certain_since_s", _certain_since_s if is_wanted else _CERTAIN)


if __name__ == "__main__":
    meet_at_once(pytest.MonkeyPatch())
    main()
