"""The routing metric: what relaying would cost this mote and its neighbours, and how much its budget allows.

Every neighbour pays to hear a frame, so a relay's cost is the sum over its neighbourhood of a weight that
grows exponentially with what each mote has spent so far. That is the multiplicative-weights rule for keeping
the largest load small: each round's tree goes where the earlier ones have not.

A *backbone* relay is one that passes on every batch whole.
"""

from collections.abc import Iterable, Sequence
from math import exp, log
from random import Random

from frostline.formats.frames import BATCHES_MAX, Decision, SubtreeReport
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.disseminator import LONG_BURST
from frostline.mote.disseminate.rows import rows_in_subtree
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.link.transceiver import Transceiver

LOAD_PER_E_FOLD = 16  # the load that makes a mote e times as costly
_E_FOLD_BYTES_PER_BACKBONE_FRAME = 100  # which is about a quarter of what a turn on the backbone costs
_COST_MIN = 0.04  # in hops; any less is lost in the handshake
_COST_MAX = 24.0  # any more would stall the tree

_SPENT_PENALTY = 50  # in hops, for a mote with no frames left
_SHORT_PENALTY = 1.5  # for one without the frames for a turn on the backbone
_SHORT_PERIOD_S = 45 * 60  # between rounds
_SHORT_PERIOD_WEIGHT = 0.6
_AMPLE_TURNS = 3  # a mote with frames for so many turns on the backbone is not short,
_AMPLE_FRAMES = 1_200  # nor is one with so many frames
_OFFSET_E_FOLDS_MAX = 3  # that apply to a penalty, at half their worth

_SEVERAL_LISTENERS = 1.08  # a burst must go on until the unluckiest has enough
_CONTROL_FRAMES_PER_BATCH = 2.4  # were none lost
_POOR_LINK_MARGIN = 0.4
_TYPICAL_DOUBT = 0.1  # in the PRR of even a typical link
_HEADERS_PER_BURST = 4  # were none lost
_CALLS_BESIDES_BATCHES = 2  # to each child: the assignment, and a last probe
_OWN_BURSTS = 0.3  # that are not already reckoned among the control frames
_FEW_MOTES = 8  # a subtree this small may go short rather than hold the whole round back

# Where each neighbour must be called
_CALLED_SPENT_WAIT_S = 120.0  # for a mote with no frames left; a way round it of 100 hops takes as long
_CALLED_E_FOLD_TURNS = 0.3  # of an hour's frames on the backbone
_CALLED_FREE_SHARE = 0.15  # of the budget, which the last round takes from an ordinary mote

# Where links fade
FEW_IN_FADING = 0.05  # of a quorum; the root then allows for four times as many to be lost
_FADING_PRR = 0.55  # any link may fade, and a batch then costs a relay about what it does on such a link
_SPENT_WAIT_S = 120  # for a mote with no frames left; most faded links to other parents are back by then
_WAIT_E_FOLD_FRAMES = 250  # so that a mote with frames for a whole round waits only a few seconds


def own_load(radio: Transceiver, has_just_booted: bool) -> int:
    """The bytes that the mote has sent and heard, scaled. After a boot it goes by its neighbours' loads."""
    bytes_per_load = _E_FOLD_BYTES_PER_BACKBONE_FRAME * radio.budget.backbone_frames / LOAD_PER_E_FOLD
    if has_just_booted and (loads := [link.load for link in radio.neighbours.table.values() if link.load]):
        radio.layer.air_bytes = max(radio.layer.air_bytes, min(loads) * bytes_per_load)
    return int(radio.layer.air_bytes / bytes_per_load) + 1


class RelayCost:
    """This mote's cost as a relay in one round, measured against the mean that the `last` decision gave."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        rng: Random,
        radio: Transceiver,
        load: int,
        last: Decision | None,
    ) -> None:
        self._config = config
        self._generation_size = shape.generation_size
        self._rng = rng
        self._radio = radio
        self._load = load
        self._reference: int | None = None  # the log load at which a relay costs one hop
        if last and last.mean_log_load:
            self._reference = last.mean_log_load + last.cost_offset
        self._cost_offset = last.cost_offset if last else 0
        self._is_short_period = last is not None and last.due_ticks * TICK_S < _SHORT_PERIOD_S

    def log_load(self) -> int:
        """The load that one mote would need to be as costly as this whole neighbourhood."""
        if not self._radio.overhears:  # no neighbour pays to hear what is not for it
            return self._load
        links = self._radio.neighbours.table.values()
        loads = [
            (self._load, 1.0),
            *((link.load or self._load, link.prr_out) for link in links if link.frames),
        ]
        top = max(load for load, _ in loads)
        weight = sum(prr * exp((load - top) / LOAD_PER_E_FOLD) for load, prr in loads)
        return round(top + LOAD_PER_E_FOLD * log(weight))

    def relay_cost(self) -> float:
        """In hops. The jitter breaks ties, and makes each tree a new one."""
        e_folds = 0.0 if self._reference is None else (self.log_load() - self._reference) / LOAD_PER_E_FOLD
        cost = exp(min(max(e_folds, log(_COST_MIN)), log(_COST_MAX)))
        return cost * self._rng.uniform(0.9, 1.1)

    def draw(self, motes: list[int], count: int) -> list[int]:
        """So many of them at random, so that each tree is a new one."""
        return motes if len(motes) <= count else self._rng.sample(motes, count)

    def budget_penalty(self, timeout_scale: float) -> float:
        """In hops, since one relay that is short of frames holds a whole round back.

        That matters most while rounds follow closely, and then it is worth as much time at any timeout scale.
        """
        budget = self._radio.budget
        wanted = min(_AMPLE_TURNS * budget.backbone_frames, _AMPLE_FRAMES)
        shortage = max(1 - budget.bulk_left() / wanted, 0)
        weight = exp(-min(self._cost_offset / LOAD_PER_E_FOLD, _OFFSET_E_FOLDS_MAX) / 2)
        spent_weight = max(weight, _SHORT_PERIOD_WEIGHT / timeout_scale) if self._is_short_period else weight
        short_penalty = _SHORT_PENALTY * weight if budget.bulk_left() < budget.backbone_frames else 0.0
        return _SPENT_PENALTY * shortage * spent_weight + short_penalty

    def called_wait_s(self) -> float:
        """What takes the place of that penalty where each neighbour must be called, in monotonic time.

        It is slight while the mote has frames for a whole round. Otherwise trees would shun such motes, and
        take poor links that cost more.
        """
        e_fold_frames = _CALLED_E_FOLD_TURNS * self._radio.budget.backbone_frames
        free = exp(-(1 - _CALLED_FREE_SHARE) * BULK_BUDGET / e_fold_frames)
        return _CALLED_SPENT_WAIT_S * max(exp(-self._radio.budget.bulk_left() / e_fold_frames) - free, 0)

    def fading_wait_s(self) -> float:
        """What takes the place of that penalty where links fade, in monotonic time.

        Nearly every mote has then spent much, so only a steep wait tells those that have spent most.
        """
        return _SPENT_WAIT_S * exp(-self._radio.budget.bulk_left() / _WAIT_E_FOLD_FRAMES)

    def batch_budget(
        self,
        report: SubtreeReport,
        peers: Iterable[int],
        is_fading: bool,
        children: Sequence[SubtreeReport] = (),
    ) -> int:
        """How many batches this relay has the frames to pass on. Any more would be sent in vain."""
        if not self._radio.layer.keeps_frame_budget:
            return BATCHES_MAX
        if report.motes <= _FEW_MOTES or (is_fading and report.motes <= FEW_IN_FADING * self._config.quorum):
            return BATCHES_MAX
        neighbours = self._radio.neighbours
        prr = min(map(neighbours.likely_prr_out, peers), default=neighbours.typical_prr)
        if self._radio.is_addressed:
            # Too hopeful a guess fails the round, and a link that is worse than the rest is known least well.
            prr -= _POOR_LINK_MARGIN * max(neighbours.typical_prr + _TYPICAL_DOUBT - prr, 0) * prr
        elif report.is_fading:
            prr = min(prr, _FADING_PRR)
        upwards = _frames_to_pass(self._generation_size, prr)
        downwards = _frames_to_pass(
            rows_in_subtree(report.indexed, self._config.quorum, self._generation_size), prr
        )
        left = self._radio.budget.bulk_left() - float(report.readings)
        if not self._radio.overhears:
            left -= len(children) * _CALLS_BESIDES_BATCHES * _HEADERS_PER_BURST / prr**2
            apart = self._frames_apart(children, prr)
            upwards += apart
            downwards += apart
        from_below = min(report.batches, left / upwards)
        return max(int(from_below + (left - from_below * upwards) / downwards), 0)

    def _frames_apart(self, children: Sequence[SubtreeReport], prr: float) -> float:
        """For each batch: the short bursts that cannot share the long one, and the headers of every burst."""
        size = self._generation_size
        rows = [
            rows_in_subtree(child.indexed, self._config.quorum, self._generation_size) for child in children
        ]
        bursts = _OWN_BURSTS + sum(count for count in rows if count >= LONG_BURST) / size
        apart = sum(count for count in rows if count < LONG_BURST)
        return bursts * _HEADERS_PER_BURST / prr**2 + 1.5 * apart / prr


def _frames_to_pass(rows: int, prr: float) -> float:
    return rows * _SEVERAL_LISTENERS / prr + _CONTROL_FRAMES_PER_BATCH / prr**2


def seconds_to_fill_backbone(config: MoteConfig, shape: BatchShape, prr: float) -> float:
    """How long readings may pile up before one round of them costs a backbone relay half its budget."""
    batches = BULK_BUDGET / 2 / _frames_to_pass(shape.generation_size, prr)
    return HOUR_S * batches * shape.readings / config.readings_per_hour
