"""How long the drone needs over its motes. journal/waits-in-a-visit.md has the measurements."""

from collections.abc import Collection
from heapq import nlargest

from frostline.drone.pages import AGREEING_MIN
from frostline.formats.survey import DIRECT, Survey
from frostline.mote.sizes import room_of, shape_of
from frostline.mote.store.readings import READING_FOOTPRINT
from frostline.mote.thin_bound import PART_BYTES_MAX, choose_with_slack
from frostline.plan.sampling import Sampling

# With a tenth of all frames lost, and each frame's back-off and each wait for a lost one.
_OPENING_S = 0.5
_BYTES_PER_S = 12_000
_LONG_BYTES_PER_S = 17_000  # in a long visit, where nearly every reply is a full one
_LONG_VISIT_S = 10
# A sleeping radio needs a train of wake-up frames for each request, and each loss costs a whole wait.
_ASLEEP_SHARE = 0.5  # of those speeds

_BESIDE_A_PAYLOAD_BYTES = 24  # on the air: the rest of a reading, and its entry in the mote's index
_INDEX_SHARE = 0.025  # of a mote's shares: the bytes with which it lists them


def _share_of_speed(survey: Survey) -> float:
    return 1 if survey.link_layer == DIRECT else _ASLEEP_SHARE


def own_bytes_an_hour(survey: Survey) -> float:
    """An upper bound on the bytes of its own readings that an average mote stores in an hour."""
    return READING_FOOTPRINT * survey.readings_per_hour / survey.deployed


def longest_visit_s(survey: Survey) -> float:
    """The seconds that a visit takes while the drone still lacks a whole window of data.

    It then fetches the mote's shares of that window, and an average mote's own readings.
    """
    hour_bytes = room_of(survey.config_of(0)).hour_bytes + own_bytes_an_hour(survey)
    return _OPENING_S + survey.window_hours * hour_bytes / (_BYTES_PER_S * _share_of_speed(survey))


def has_long_visits(survey: Survey, extra_s: float = 0) -> bool:
    return longest_visit_s(survey) + extra_s > _LONG_VISIT_S


class BusyMotes:
    """The time that visits take beyond an average mote's, where motes log more than the average."""

    def __init__(self, survey: Survey, sampling: Sampling | None) -> None:
        loggers = sampling.loggers_on(range(survey.deployed)) if sampling else {}
        reading_s = (survey.record_bytes + _BESIDE_A_PAYLOAD_BYTES) / (_BYTES_PER_S * _share_of_speed(survey))
        mean = survey.readings_per_hour / survey.deployed
        self._extras_s = {
            mote: max(sum(one.per_hour for one in its) - mean, 0) * survey.window_hours * reading_s
            for mote, its in loggers.items()
        }
        self._are_placed = all(one.mote is not None for its in loggers.values() for one in its)

    def extras_s(self, motes: Collection[int]) -> list[float]:
        """The extra seconds for these motes. If the loggers have no places, these count as the busiest."""
        if self._are_placed:
            return [self._extras_s.get(mote, 0) for mote in motes]
        return nlargest(len(motes), self._extras_s.values())


class Hover:
    """Estimates how long a drone must hover over motes to fetch a whole window of data.

    The drone fetches only what it lacks. So a reading comes twice at most: from its source, if that is met
    before the reading has been decoded, and in the shares that decode it.
    """

    def __init__(self, survey: Survey) -> None:
        config = survey.config_of(0)
        byte_s = survey.window_hours / (_LONG_BYTES_PER_S if has_long_visits(survey) else _BYTES_PER_S)
        byte_s /= _share_of_speed(survey)
        self._survey = survey
        self._share_s = room_of(config).hour_bytes * byte_s
        own_bytes = (survey.record_bytes + _BESIDE_A_PAYLOAD_BYTES) * survey.readings_per_hour
        self._own_s = own_bytes / survey.deployed * byte_s
        self._shares: float = survey.quorum  # so many are fetched
        self._decoders = survey.quorum  # any so many motes have those among them
        plan = choose_with_slack(config.stripe_motes, 0, shape_of(config), config.quorum, PART_BYTES_MAX)
        if plan and survey.stripes == 1:
            self._shares = max(plan.coding.unknowns / plan.coding.sums, AGREEING_MIN)
            self._decoders = max(plan.blind_max() + 1, AGREEING_MIN)

    def stop_s(self, motes: int, alive_before: int) -> float:
        """The seconds to hover over so many `motes`, if earlier stops have surely met `alive_before` living
        ones.

        Some time is allowed even if those were enough to decode. These motes may have been cut off, and so
        have shares that nobody else can give.
        """
        survey = self._survey
        lacking = max(self._decoders - alive_before, self._shares * motes / survey.deployed)
        fetching_s = (
            min(lacking, self._shares, motes) * self._share_s + min(motes, self._decoders) * self._own_s
        )
        return motes * (_OPENING_S + _INDEX_SHARE * self._share_s) + max(fetching_s, motes * self._own_s)
