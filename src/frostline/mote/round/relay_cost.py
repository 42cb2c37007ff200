"""What relaying would cost this mote and its neighbours, and how much of it the frame budget allows.

Every neighbour pays to hear a frame, so a relay's price is the sum over its neighbourhood of a weight that
grows exponentially with what each mote has spent so far. That is the multiplicative-weights rule for
keeping the largest load small: each round's tree goes where the earlier ones have not.
"""

from collections.abc import Iterable
from math import exp, log

from frostline.formats.frames import BATCHES_MAX, Decision, SubtreeReport
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.link.budget import BULK_BUDGET
from frostline.mote.parts import Parts

LOAD_PER_FOLD = 16  # the load that makes a mote e times as dear
_FOLD_BYTES_PER_TRUNK_FRAME = 140  # which is about a third of what a turn on the trunk costs
_LEAST_PRICE = 0.1  # in hops; any cheaper is lost in the handshake
_MOST_PRICE = 24.0  # any dearer would stall the tree
_SPENT_PRICE = 50  # for a mote with no frames left
_SHORT_PRICE = 1.5  # for one without the frames for a turn on the trunk
_PRESSED_S = 45 * 60  # between rounds
_PRESSED_WEIGHT = 0.6
_AMPLE_TURNS = 3  # a mote with frames for so many turns on the trunk is not short,
_AMPLE_FRAMES = 1_200  # nor is one with so many frames
_MOST_DISCOUNT_FOLDS = 3  # that apply to a surcharge, at half their worth

_SEVERAL_LISTENERS = 1.08  # a burst must go on until the unluckiest has enough
_CONTROL_FRAMES_PER_BATCH = 2.4  # were none lost
_FEW_MOTES = 8  # a subtree this small may go short rather than hold the whole round back


class Load:
    """Loads are in sixteenths of a fold, from the mote's own count of the bytes that it sent and heard."""

    def __init__(self, parts: Parts, last: Decision | None, minded: bool) -> None:
        self._parts = parts
        self._reference: int | None = None  # the level at which a relay costs one hop
        if minded and last and last.mean_level:
            self._reference = last.mean_level + last.discount
        self._discount = last.discount if last else 0
        self._is_pressed = last is not None and last.due_ticks * TICK_S < _PRESSED_S
        radio = parts.radio
        bytes_per_load = _FOLD_BYTES_PER_TRUNK_FRAME * radio.trunk_frames / LOAD_PER_FOLD
        if last is None and (loads := [n.load for n in parts.neighbours.table.values() if n.load]):
            radio.air_bytes = max(radio.air_bytes, min(loads) * bytes_per_load)  # a reboot forgot its own
        self.own = int(radio.air_bytes / bytes_per_load) + 1

    def level(self) -> int:
        """The load that one mote would need to be as dear as this whole neighbourhood."""
        neighbours = self._parts.neighbours.table.values()
        loads = [(self.own, 1.0), *((n.load or self.own, n.prr_out) for n in neighbours if n.frames)]
        top = max(load for load, _ in loads)
        weight = sum(share * exp((load - top) / LOAD_PER_FOLD) for load, share in loads)
        return round(top + LOAD_PER_FOLD * log(weight))

    def price(self) -> float:
        """In hops. The jitter breaks ties, and makes each tree a new one."""
        parts = self._parts
        folds = 0.0 if self._reference is None else (self.level() - self._reference) / LOAD_PER_FOLD
        price = exp(min(max(folds, log(_LEAST_PRICE)), log(_MOST_PRICE)))
        return price * parts.rng.uniform(0.9, 1.1)

    def surcharge(self, stretch: float) -> float:
        """In hops: one relay short of frames holds a whole round back.

        That matters most while rounds follow closely, and then it is worth as much time at any tempo.
        """
        radio = self._parts.radio
        wanted = min(_AMPLE_TURNS * radio.trunk_frames, _AMPLE_FRAMES)
        shortage = max(1 - radio.bulk_left() / wanted, 0)
        weight = exp(-min(self._discount / LOAD_PER_FOLD, _MOST_DISCOUNT_FOLDS) / 2)
        spent_weight = max(weight, _PRESSED_WEIGHT / stretch) if self._is_pressed else weight
        is_short = radio.bulk_left() < radio.trunk_frames
        return _SPENT_PRICE * shortage * spent_weight + _SHORT_PRICE * is_short * weight


def _frames_to_pass(rows: int, delivery: float) -> float:
    return rows * _SEVERAL_LISTENERS / delivery + _CONTROL_FRAMES_PER_BATCH / delivery**2


def seconds_to_fill_trunk(parts: Parts) -> float:
    """How long readings may pile up before one round of them costs the trunk half its budget."""
    batches = BULK_BUDGET / 2 / _frames_to_pass(parts.shape.generation_size, parts.neighbours.usual)
    return HOUR_S * batches * parts.shape.readings / parts.config.readings_per_hour


def batches_within_budget(
    parts: Parts, spread: type[Disseminator], census: SubtreeReport, peers: Iterable[int]
) -> int:
    """How many batches a relay can pass on. Any more would be spread in vain."""
    if census.motes <= _FEW_MOTES:
        return BATCHES_MAX
    delivery = min(map(parts.neighbours.delivery, peers), default=parts.neighbours.usual)
    outwards = _frames_to_pass(parts.shape.generation_size, delivery)
    inwards = _frames_to_pass(spread.rows_for(census.seats, parts.config), delivery)
    left = parts.radio.bulk_left() - census.readings
    from_below = min(census.batches, left / outwards)
    return max(int(from_below + (left - from_below * outwards) / inwards), 0)
