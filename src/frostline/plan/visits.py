"""How long the drone needs over one mote. journal/waits-in-a-visit.md has the measurements."""

from frostline.formats.survey import Survey
from frostline.mote.sizes import room_of
from frostline.mote.store.readings import READING_FOOTPRINT

# With a tenth of all frames lost, and each frame's back-off and each wait for a lost one.
_OPENING_S = 0.5
_BYTES_PER_S = 12_000


def own_bytes_an_hour(survey: Survey) -> float:
    """At most, of the usual mote's own readings."""
    return READING_FOOTPRINT * survey.readings_per_hour / survey.deployed


def longest_visit_s(survey: Survey) -> float:
    """While the drone still lacks a whole window: a mote's share of that, and the usual mote's readings."""
    hour_bytes = room_of(survey.config_of(0)).hour_bytes + own_bytes_an_hour(survey)
    return _OPENING_S + survey.window_hours * hour_bytes / _BYTES_PER_S


def visits_s(survey: Survey, motes: int) -> float:
    """For so many that are in reach together. Once a quorum has given its shares, none are lacking."""
    brief_s = _OPENING_S + survey.window_hours * own_bytes_an_hour(survey) / _BYTES_PER_S
    return motes * brief_s + min(motes, survey.quorum) * (longest_visit_s(survey) - brief_s)
