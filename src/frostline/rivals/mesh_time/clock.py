"""Clocks for `csl-mesh`, a rival link layer in which all motes agree on one time, the *mesh time*.

A mote times its brief listens (*samples*) by its *link clock*, which reads mesh time plus a phase that
follows from the mote's id. So a neighbour's samples can be foreseen from its id alone, to within the
*residual* by which the two motes disagree on mesh time.
"""

from math import exp, sqrt
from typing import Final

from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.clock_model import COMPENSATED, ClockModel
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.peers import Peer, Peers
from frostline.mote.link_layers.csl.timing import CYCLE, DRIFT_MAX, signed

APART: Final = ticks(1 / 16)  # a larger residual is another mesh time, and would take too long to slew away
_FORGOTTEN_AFTER: Final = ticks(8 * 60)  # by then steering has made a residual a new one
_UNSTEERED: Final = 25e-6 * _FORGOTTEN_AFTER  # the spread between two crystals, each uniform within 30 ppm
_FADES_IN: Final = ticks(2 * 3_600)  # the time constant of a residual that nothing confirms
_STAMP_VARIANCE: Final = 0.5  # of rounding at both ends
_WEIGHT: Final = 0.15  # of one error in the spread, which so follows the last few periods
_REBOOTED: Final = ticks(0.003)  # by which a neighbour that does not answer may be out
_APART_RATE: Final = 3e-6  # at which two groups of motes drift while neither hears the other
SILENT_AFTER: Final = 3  # sync beacons missed in a row


def phase_of(mote: int) -> float:
    return LinkClock(mote).lead


class MeshClock(LinkClock):
    """A link clock that follows mesh time.

    It is compensated for temperature. Its `trim` adjusts its rate to the mesh's, and its `slew` closes a gap
    in time.
    """

    def __init__(self, mote: int) -> None:
        super().__init__(mote)
        self.phase = self.lead
        self.cycles = 0  # that steps have left out of `now`, so that no timer moves by more than half a cycle
        self.trim = self.slew = 0.0
        self.steered = 0.0  # all that steering has added to `now`
        self.spread = _UNSTEERED  # the root mean square of the errors in foreseeing neighbours

    @property
    def ahead(self) -> float:
        """The ticks to add to the link clock to get mesh time."""
        return self.cycles * CYCLE - self.phase

    def read(self, clock_s: float) -> None:
        before = self.hardware
        super().read(clock_s)
        self.steered += max(self.hardware - before, 0) * (self.trim + self.slew)

    def note_temperature(self, celsius: int) -> None:
        self.rate -= self.trim + self.slew
        self.watched_at = self.now
        super().note_temperature(celsius)
        self.rate += self.trim + self.slew

    def steer(self, trim: float, slew: float) -> None:
        self.rate += trim + slew - self.trim - self.slew
        self.trim, self.slew = trim, slew
        self.changes += 1

    def step(self, by: float) -> None:
        within = signed(by)
        self.cycles += round((by - within) / CYCLE)
        self.lead += within
        self.now += within
        self.steered += within
        self.changes += 1


class Residual(ClockModel):
    """A model of a neighbour's clock, as just its disagreement with this mote on mesh time. It has no rate.

    The last residual is kept, so that a call soon after the neighbour's last frame can be timed exactly.
    """

    def __init__(self, clock: MeshClock, peer: Peer, at: float, offset: float) -> None:
        super().__init__(at, offset, COMPENSATED)
        self.in_step = signed(phase_of(peer.mote) - clock.phase)  # the offset if both had the same mesh time
        self.surprise = _UNSTEERED  # the error of the last forecast, which shows a neighbour that is new
        self.doubt = 0.0  # ticks, since a reboot or a step
        self.misses = 0  # of its sync beacons, in a row
        self.listened_at = 0.0
        self.last_free: tuple[float, int] | None = None  # both unsteered clocks at its last sync beacon
        self._clock = clock
        self._peer = peer

    @property
    def residual(self) -> float:
        return signed(self.offset - self.in_step)

    @residual.setter
    def residual(self, residual: float) -> None:
        self.offset = self.in_step + residual

    @property
    def is_apart(self) -> bool:
        return abs(self.residual) > APART

    def offset_at(self, time: float) -> float:
        """How far the neighbour's link clock is predicted to be ahead of this mote's at `time`.

        A neighbour that had another mesh time may have adopted this one since, so failed calls try each in
        turn.
        """
        if self.is_apart:
            return self.in_step + (0.0 if self._peer.failures % 2 else self.residual)
        return self.in_step + self.residual * exp(min(self.at - time, 0.0) / _FADES_IN)

    def error_at(self, time: float) -> float:
        age = max(time - self.at, 0.0)
        usual = min(age / _FORGOTTEN_AFTER, 1.0) * max(
            self._clock.spread, self.surprise * exp(-age / (2 * _FORGOTTEN_AFTER))
        )
        apart = _APART_RATE * age if self.is_apart or self.misses >= SILENT_AFTER else 0.0
        doubt = max(self.doubt, _REBOOTED if self._peer.failures or self.misses > 1 else 0.0)
        return sqrt(_STAMP_VARIANCE + usual * usual + apart * apart + doubt * doubt)

    def could_be(self, time: float, offset: float) -> bool:
        residual = signed(offset - self.in_step)
        return min(abs(residual), abs(signed(residual - self.residual))) <= APART + DRIFT_MAX * abs(
            time - self.at
        )

    def restart(self, time: float, offset: float) -> None:
        self.at, self.offset = time, offset
        self.doubt, self.misses = 0.0, 0

    def observe(self, time: float, offset: float) -> None:
        share = min((time - self.at) / _FORGOTTEN_AFTER, 1.0)
        error = abs(signed(offset - self.offset_at(time)))
        if share > 0.1 and error < APART and not self.doubt:
            clock = self._clock
            self.surprise = min(error / share, 2 * _UNSTEERED)
            counted = min(self.surprise, 3 * clock.spread)  # or one new neighbour would widen every call
            clock.spread = sqrt((1 - _WEIGHT) * clock.spread**2 + _WEIGHT * counted**2)
        self.restart(time, offset)


def residual_of(peer: Peer) -> Residual:
    assert isinstance(peer.clock, Residual)
    return peer.clock


class MeshPeers(Peers):
    """The table of neighbours for `csl-mesh`, in which each has a `Residual` as the model of its clock."""

    clock: MeshClock

    def meet(self, mote: int, time: float, stamp: float, expects_jump: bool = False) -> Peer | None:
        peer = super().meet(mote, time, stamp, expects_jump)
        if peer and not isinstance(peer.clock, Residual):
            peer.clock = Residual(self.clock, peer, time, stamp - time)
        return peer

    def assume(self, mote: int, doubt: float) -> None:
        """Add a record for a neighbour that has not been heard since the boot, assuming that it is on mesh
        time.
        """
        now = self.clock.now
        peer = self.table[mote] = Peer(mote, ClockModel(now, 0.0, COMPENSATED))
        peer.clock = model = Residual(self.clock, peer, now, 0.0)
        model.residual, model.surprise, model.doubt = 0.0, 0.0, doubt
