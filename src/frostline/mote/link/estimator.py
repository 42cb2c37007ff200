"""Estimating what share of frames gets over the link with one neighbour: its packet reception ratio, or PRR.

The way in is measured from gaps in the neighbour's sequence numbers, or in its bursts of frames. The way out
is taken from the neighbour's own reports, since hearing a neighbour does not mean that it hears this mote.
"""

from math import log, sqrt

_MEMORY_FRAMES = 96  # the estimate follows about this many of the neighbour's latest frames
_MEMORY_KEPT = 0.75  # when that is full
_DOUBTED_FRAMES = 0.3  # taken off those heard
_FEW_FRAMES = 8
_SILENT_HOUR_FRAMES = 4  # taken as lost
_FLUKE = 0.001  # a streak as unlikely as this means that the link has changed
_FALL = 0.2
_BEST_LOST_AN_HOUR = 0.005  # so that a lasting change is accepted within days
_RESTORED_FRAMES = 24  # of evidence, so that a wrong guess is soon outweighed
_STREAK_MIN = 6
_STREAK_MAX = 15

# A number that is further on than the longest gap, or behind, is out of step: a replay, a reboot or an
# absence. It is believed only once further frames follow it, which replays seldom do.
_SEQUENCES = 256
_GAP_MAX = 16
_CLOSE_GAP = 3
_CLOSE_FOLLOWERS = 2  # at such gaps, to believe a step back

GONE_HOURS = 7  # of silence, after which a link is no longer reported. Routing may still hope for it
DEAF = 0.05
_UNREPORTED = 0.7  # of the link from it, until it says


class LinkEstimator:
    """The estimate of one link's PRR in each direction.

    `sequence` is the number of the first frame heard from the neighbour, and `missed` how many went unheard
    before it.
    """

    def __init__(self, sequence: int, missed: float = 0) -> None:
        self.frames = 1  # heard lately
        self.silent_hours = 0  # that have ended since it was heard
        self.shared = -1  # neighbours that the two have in common, if it has listed its own
        self.best = 0.0  # the most that `prr_min` has surely been, by bursts
        # The estimates are of the link's best channel. On the drone's, it delivers this share of them.
        self.asleep_share = 1.0
        self.told = 0.0  # how well it thinks that we hear it
        self.sent = 1.0 + min(missed, _FEW_FRAMES)
        self._heard = 1.0
        self._sequence = sequence
        self._streak = 0  # frames in a row with none lost
        self._stray: int | None = None  # the last number, if it was out of step
        self._followers = 0
        self.reported = 0.0  # what the neighbour last said of the link to it
        self._estimate()

    def _estimate(self) -> None:
        """Recompute the link's PRRs from the counts of frames. They are low while there is little to go by.

        They are stored because they are read far more often than they change.
        """
        self.prr_in = prr_in = max(self._heard - _DOUBTED_FRAMES, _DOUBTED_FRAMES) / (self.sent + 1)
        self.prr_out = prr_out = self.reported or _UNREPORTED * prr_in
        self.prr_round_trip = prr_in * prr_out  # the inverse of the link's ETX
        self.prr_min = min(prr_in, prr_out)

    def recall(self, prr_in: float, frames: int, prr_out: float) -> None:
        """Take up an estimate from before a reboot. `prr_out` is 0 if it was never reported."""
        self.sent = float(min(max(frames, 1), _MEMORY_FRAMES))
        self._heard = min(prr_in * (self.sent + 1) + _DOUBTED_FRAMES, self.sent)
        self._estimate()
        self.told = self.prr_in
        if prr_out:
            self.take_report(prr_out)
        self.note_burst(0, 0)

    # From the neighbour

    @property
    def is_in_step(self) -> bool:
        """Whether the last frame's sequence number followed on from the earlier ones, so that it is no
        replay.
        """
        return self._stray is None

    def note_sequence(self, sequence: int) -> None:
        gap = (sequence - self._sequence) % _SEQUENCES
        if 0 < gap <= _GAP_MAX:
            self._count(sequence, gap)
            return
        step = (sequence - self._stray) % _SEQUENCES if self._stray is not None else 0
        self._followers = self._followers + 1 if 0 < step <= _CLOSE_GAP else 0
        self._stray = sequence
        if 0 < gap < _SEQUENCES // 2 and 0 < step <= _GAP_MAX:
            self._count(sequence, max(step, _FEW_FRAMES))
        elif self._followers >= _CLOSE_FOLLOWERS:
            self._sequence = sequence
            self._stray = None

    def _count(self, sequence: int, gap: int) -> None:
        self._sequence = sequence
        self._stray = None
        self.sent += gap
        self._heard += 1
        self._estimate()
        self._streak = streak = self._streak + 1 if gap == 1 else 0
        if _STREAK_MIN <= streak <= _STREAK_MAX and self.prr_in**streak < _FLUKE:
            self._heard = self.sent = float(streak)  # the link has become better
            self._estimate()
        if self.sent > _MEMORY_FRAMES:
            self._add(0, 0)

    def _add(self, heard: float, sent: float) -> None:
        self._heard += heard
        self.sent += sent
        while self.sent > _MEMORY_FRAMES:
            self._heard *= _MEMORY_KEPT
            self.sent *= _MEMORY_KEPT
        self._estimate()

    def note_burst(self, heard: float, sent: float) -> None:
        """Count a burst from the neighbour, of which `heard` frames of `sent` arrived.

        A link layer that announces its bursts knows how many frames it missed, and needs no sequence numbers.
        """
        self.note_beacons(heard, sent)
        if self.prr_min > self.best:
            self.best = max(self.best, self.prr_min - self.standard_error)

    def note_beacons(self, heard: float, sent: float) -> None:
        """Count the neighbour's beacons, of which `heard` of `sent` arrived.

        Unlike a burst, beacons do not show that the neighbour hears this mote.
        """
        self.frames += 1
        self.silent_hours = 0
        if sent:
            self._add(heard, sent)

    def note_calls(self, was_answered: bool, misses: int) -> None:
        self._add(float(was_answered), 1 + misses / 2 if was_answered else 2.0)

    @property
    def has_fallen(self) -> bool:
        """Whether the link is now clearly worse than it has been at its best."""
        return self.prr_min < self.best - _FALL

    def odds_of_recovery(self, heard: int, sent: int) -> float:
        """The log-likelihood ratio that the link is back at its best, if `heard` of `sent` frames arrived."""
        if self.prr_in >= self.best - _FALL:
            return 0.0
        missed = sent - heard
        return heard * log(self.best / self.prr_in) + missed * log((1 - self.best) / (1 - self.prr_in))

    def restore(self) -> None:
        """Reset the estimate to the best that the link has been, in both directions."""
        self.recall(max(self.best, self.prr_in), _RESTORED_FRAMES, max(self.best, self.prr_out))

    # To the neighbour

    def take_report(self, prr: float) -> None:
        self.reported = min(max(prr, DEAF), 1.0)
        self._estimate()

    # Both ways

    @property
    def is_known(self) -> bool:
        """Whether the estimate rests on the neighbour's own report, or on more than its first few frames."""
        return self.reported > 0 or self.sent > _FEW_FRAMES + _GAP_MAX

    @property
    def standard_error(self) -> float:
        """The standard error of either estimate, if the neighbour has heard as much as we have."""
        prr = self.prr_min
        return sqrt(prr * (1 - prr) / self.sent)

    def age(self) -> None:
        """Age the estimate by an hour. A link that has delivered only a frame or two, and then nothing, is
        rated lower.
        """
        if not self.frames and self._heard < _FEW_FRAMES:
            self.sent = min(self.sent + _SILENT_HOUR_FRAMES, _MEMORY_FRAMES)
        self.best = max(self.best - _BEST_LOST_AN_HOUR, 0.0)
        self.frames //= 2
        self.silent_hours = min(self.silent_hours + 1, GONE_HOURS)
        self._estimate()
