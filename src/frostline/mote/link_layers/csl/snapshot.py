"""Saving the timing of a mote and its best neighbours on flash, so that after a reboot it need not search for
them.

The hardware clock runs on through a crash, so the saved clocks can be carried forward. But the flash may have
been rolled back, and the clock may have jumped. So they are doubted until the neighbours have answered
(discovery.py).
"""

from typing import Final

from frostline.formats.limits import MOTES_MAX
from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.clock_model import COMPENSATED, ClockModel
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE, DRIFT_MAX

_PEERS: Final = 16  # that fit a record
FIELDS: Final = 3 + _PEERS
_AGE_MAX: Final = ticks(12 * 3_600)  # by then a sweep costs less than a wide call to each
# Each peer is one integer, of six bytes in a survey of 4,000: one more than its id, and then these digits.
_OFFSET_UNIT: Final = 64  # ticks
_OFFSETS: Final = CYCLE // _OFFSET_UNIT
_RATES: Final = 128  # in ppm, about zero
_PRRS: Final = 8  # for each direction
_PRR_FRAMES: Final = 16  # of evidence, that so coarse a figure stands for
_OFFSET_ERROR: Final = ticks(0.001)
_RATE_ERROR_PPM: Final = 0.8
_UNWATCHED: Final = ticks(3_600)  # for longer, the temperature may have done anything, and so
_UNWATCHED_ERRORS: Final = 2.5  # both errors are so many times as large


def take(station: Station) -> tuple[int, ...]:
    clock, known = station.clock, station.peers.table
    ranked = [
        (not known[mote].was_in_tree, -link.prr_min * link.asleep_share, mote)
        for mote, link in station.links.table.items()
        if link.prr_in * _PRRS >= 1 and mote in known
    ]
    peers = [_pack(station, known[mote]) for _, _, mote in sorted(ranked)[:_PEERS]]
    in_tree = min(len([one for one in ranked if not one[0]]), _PEERS)
    own = [clock.hardware, in_tree * CYCLE + round(clock.lead) % CYCLE, round(clock.rate * 1e9)]
    return tuple(own + (peers + [0] * _PEERS)[:_PEERS])


def _pack(station: Station, peer: Peer) -> int:
    link = station.links[peer.mote]
    offset = round(peer.clock.offset_at(station.clock.now) / _OFFSET_UNIT) % _OFFSETS
    rate = min(max(round(peer.clock.rate_ppm) + _RATES // 2, 0), _RATES - 1)
    steps = _PRRS * link.asleep_share  # since a boot forgets the other channels
    prr_in, prr_out = (min(int(prr * steps), _PRRS - 1) for prr in (link.prr_in, link.prr_out))
    prr_in = max(prr_in, 1)
    return ((((peer.mote + 1) * _OFFSETS + offset) * _RATES + rate) * _PRRS + prr_in) * _PRRS + prr_out


def resume(station: Station, fields: tuple[int, ...]) -> bool:
    """Restore the clocks from the saved `fields`. Return whether they are recent enough to be tried."""
    clock = station.clock
    hardware, lead, rate_ppb = fields[:3]
    if not 0 <= clock.hardware - hardware < _AGE_MAX or not 0 <= rate_ppb < 4e9 * DRIFT_MAX:
        return False
    clock.resume(hardware, lead % CYCLE, rate_ppb / 1e9)
    if rate_ppb:
        station.peers.wander = COMPENSATED
    for place, packed in enumerate(fields[3:]):
        _unpack(station, packed, clock.at(hardware), place < lead // CYCLE)
    return True


def keep_as_lost(station: Station, fields: tuple[int, ...]) -> None:
    """If the mote's clock was set back, restore the saved neighbours, but mark them as not answering.

    The first neighbour that the mote's search finds then shows the size of the jump, and so when the others
    listen.
    """
    now = station.clock.now
    if station.clock.hardware < fields[0]:
        for place, packed in enumerate(fields[3:]):
            _unpack(station, packed, now, place < fields[1] // CYCLE)
        for peer in station.peers.table.values():
            peer.failures, peer.lost_at = 1, now


def _unpack(station: Station, packed: int, at: float, was_in_tree: bool) -> None:
    packed, prr_out = divmod(packed, _PRRS)
    packed, prr_in = divmod(packed, _PRRS)
    packed, rate = divmod(packed, _RATES)
    packed, offset = divmod(packed, _OFFSETS)
    mote = packed - 1
    is_worth_a_call = 0 <= mote < MOTES_MAX and mote != station.mote and prr_in > 0
    if is_worth_a_call and (link := station.links.meet(mote)):
        link.recall((prr_in + 0.5) / _PRRS, _PRR_FRAMES, (prr_out + 0.5) / _PRRS)
        model = ClockModel(at, offset * _OFFSET_UNIT, station.peers.wander)
        doubt = _UNWATCHED_ERRORS if station.clock.now - at > _UNWATCHED else 1.0
        model.assume(rate - _RATES // 2, doubt * _RATE_ERROR_PPM, doubt * _OFFSET_ERROR)
        station.peers.table[mote] = Peer(mote, model)
        station.peers.table[mote].was_in_tree = was_in_tree
