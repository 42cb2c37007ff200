"""Bugs to plant in the mote or the drone, which the checkers must then name."""

import sys
from dataclasses import replace
from functools import partialmethod
from typing import Any

import pytest

from frostline.drone import share_pollution, verdicts
from frostline.drone.runs import MoteLog, Run
from frostline.formats import page_log, reading
from frostline.formats.survey import DEFAULT_HOLDERS, Survey
from frostline.mote import seal_bound
from frostline.mote.link.budget import TxBudget
from frostline.mote.ports import ReadingEvent
from frostline.mote.source import Source
from frostline.mote.store.pages import Pages
from frostline.mote.view import MoteView
from frostline.sim.flash import MemoryFlash


def hasty(source: Source, fate: Any, *offer: Any, accept: Any = Source.accept) -> str:
    accepted = accept(source, *offer)
    source.seal(source.choose(True, 1.0)[0])
    source.notices[-1] = ReadingEvent(accepted, fate)
    return accepted


def unsealed_only(view: MoteView, stream: int, start: int, entries: Any = MoteView.entries) -> Any:
    return (one for one in entries(view, stream, start) if stream == page_log.PAGES or not one.is_flagged)


def as_if_unbroken(*given: Any, read: Any = MoteLog.of, **named: Any) -> MoteLog:
    log = read(*given, **named)
    return replace(log, runs=[Run(0, [page for run in log.runs for page in run.pages])])


def without_storing(pages: Pages, *_: Any) -> list[int]:
    pages.reads_back = bool
    return [0]


def halved(*arguments: Any, needed: Any = seal_bound.backed_needed) -> int:
    return -(-needed(*arguments) // 2)


def with_any_quorum(survey: Survey, *rest: Any, judge: Any = verdicts.judge_hours) -> Any:
    return judge(replace(survey, readings_per_hour=0), *rest)


# Each bug is the class or module that it is in, the name that it replaces, and what it puts there.
BUGS = {
    "seal_on_accepting": (Source, "accept", partialmethod(hasty, "sealed")),
    "pledge_without_storing": (Pages, "add_share", without_storing),
    "seal_at_forty_holders": (seal_bound, "backed_needed", lambda *_: DEFAULT_HOLDERS + 1),
    "count_each_mote_twice": (seal_bound, "backed_needed", halved),
    "call_a_wiped_mote_current": (MoteLog, "of", as_if_unbroken),
    "skip_the_sync": (MemoryFlash, "sync", lambda _: None),
    "expire_at_once": (Source, "accept", partialmethod(hasty, "expired")),
    "forget_sealed_readings": (MoteView, "entries", unsealed_only),
    "return_unverified_values": (reading, "is_authentic", lambda *_: True),
    "take_any_answers_for_a_quorum": (verdicts, "judge_hours", with_any_quorum),
    "trust_the_first_codewords": (share_pollution, "other_orders", lambda *_: ()),
    "keep_no_frame_budget": (TxBudget, "spent", lambda _: 0),
    "never_seal": (Source, "seal", lambda *_: None),
}


def plant(patch: pytest.MonkeyPatch, owner: object, name: str, fake: object) -> None:
    """Also in every module that has imported the name."""
    real = getattr(owner, name)
    modules = [module for path, module in sys.modules.items() if path.startswith("frostline.")]
    for holder in owner, *modules:
        if holder is owner or getattr(holder, name, None) is real:
            patch.setattr(holder, name, fake)
