"""How far a change of the survey's settings has got among the motes, for `fly` and `status`
(docs/drone.md).
"""

from collections.abc import Callable, Iterator, Sequence
from math import inf
from typing import NamedTuple

from frostline.drone.resizing import describe_sizing, sizing_of
from frostline.drone.state import SurveyState
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import Sizing


class ChangeProgress(NamedTuple):
    """The settings that flights hand out, and which of the roster's motes had them at their last visits."""

    window_hours: int
    readings_per_hour: int
    record_bytes: int
    motes_with: Sequence[int]
    motes_without: Sequence[int]
    promised_window_hours: int  # for what seals from now on
    unfitting: Sequence[tuple[int, int, int]]  # another team's sizings, which do not fit with these

    @classmethod
    def of(cls, filed: Survey, state: SurveyState | None) -> "ChangeProgress | None":
        """Work out how far the newest change has got, or return None if the survey has never been changed."""
        state = state or SurveyState.at_deployment(filed.deployed)
        survey = state.as_changed(filed)
        if not (survey.first_window_hours or state.sizings.made_sizings):
            return None
        sizing, motes = sizing_of(survey), state.counted_motes()
        having = {mote for mote in motes if state.sizings.has(mote, sizing)}
        unfitting = sorted(one for one in state.sizings.made_sizings if not sizing.covers(Sizing(*one)))
        hours = int(survey.windows.after(inf) // HOUR_S)
        return cls(*sizing[:3], sorted(having), sorted(motes - having), hours, unfitting)

    def lines(self, name: Callable[[Sequence[int]], str]) -> Iterator[str]:
        """Yield the lines that tell the user of the change's progress. `name` turns a list of motes into
        text.
        """
        settings, having = describe_sizing(Sizing(*self[:3])), len(self.motes_with)
        is_short = self.promised_window_hours < self.window_hours
        waits = f"The window stays {self.promised_window_hours:,} hours until"
        if self.motes_without:
            yield f"settings: {having:,} of {having + len(self.motes_without):,} motes have {settings}"
            step = "the next flight hands them out"
            if having:
                step = f"fly over motes {name(self.motes_without)}, or call the roll if they are dead"
            yield f"  -> {step}. Until all have them, log no more than before" + f". {waits} then" * is_short
        else:
            yield f"settings: all {having:,} motes have {settings}"
            if is_short:
                yield f"  -> fly again. {waits} a flight lands with a trusted clock and the newest archive"
        for one in self.unfitting:
            yield (
                f"settings: another file of this survey has {describe_sizing(Sizing(*one))}, which does"
                " not fit with these. Motes keep whichever they got first\n"
                "  -> log only what both allow, and fly as often as the shorter window asks"
            )
