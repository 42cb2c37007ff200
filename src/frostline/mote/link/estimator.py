"""How well the link with one neighbour works, in each direction: its packet reception ratio, or PRR.

As in the four-bit link estimator, there are three kinds of evidence. Gaps in the neighbour's sequence numbers
measure the link from it. Its reports say what it has measured of the link to it, since hearing a neighbour
does not mean that it hears us. And a question that it answers, or does not, tests that report.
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
_REPORT_TRIES = 8  # a report weighs as much as so many tries


class LinkEstimator:
    """`missed` is how many of the neighbour's frames went unheard before the first, numbered `sequence`."""

    __slots__ = (
        "_arrived",
        "_followers",
        "_heard",
        "_reported",
        "_sequence",
        "_stray",
        "_streak",
        "_tries",
        "best",
        "frames",
        "has_bursts",
        "load",
        "prr_in",
        "prr_min",
        "prr_out",
        "prr_round_trip",
        "sent",
        "shared",
        "silent_hours",
        "told",
    )

    def __init__(self, sequence: int, missed: float = 0) -> None:
        self.frames = 1  # heard lately
        self.silent_hours = 0  # that have ended since it was heard
        self.load = 0
        self.shared = -1  # neighbours that the two have in common, if it has listed its own
        self.has_bursts = False  # which measure it well
        self.best = 0.0  # the most that `prr_min` has surely been, by bursts
        self.told = 0.0  # how well it thinks that we hear it
        self.sent = 1.0 + min(missed, _FEW_FRAMES)
        self._heard = 1.0
        self._sequence = sequence
        self._streak = 0  # frames in a row with none lost
        self._stray: int | None = None  # the last number, if it was out of step
        self._followers = 0
        self._reported: float | None = None
        self._tries = self._arrived = 0.0  # since that report
        self._estimate()

    def _estimate(self) -> None:
        """These are read far more often than they change. They are low while there is little to go by."""
        self.prr_in = prr_in = max(self._heard - _DOUBTED_FRAMES, _DOUBTED_FRAMES) / (self.sent + 1)
        told = _UNREPORTED * prr_in if self._reported is None else self._reported
        self.prr_out = prr_out = (_REPORT_TRIES * told + self._arrived) / (_REPORT_TRIES + self._tries)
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
        """Whether the last frame was a new one, as far as its number shows."""
        return self._stray is None

    def note_sequence(self, sequence: int, may_fade: bool = False) -> None:
        gap = (sequence - self._sequence) % _SEQUENCES
        if 0 < gap <= _GAP_MAX:
            self._count(sequence, gap, may_fade)
            return
        step = (sequence - self._stray) % _SEQUENCES if self._stray is not None else 0
        self._followers = self._followers + 1 if 0 < step <= _CLOSE_GAP else 0
        self._stray = sequence
        if 0 < gap < _SEQUENCES // 2 and 0 < step <= _GAP_MAX:
            self._count(sequence, max(step, _FEW_FRAMES), may_fade)
        elif self._followers >= _CLOSE_FOLLOWERS:
            self._sequence = sequence
            self._stray = None

    def _count(self, sequence: int, gap: int, may_fade: bool) -> None:
        """The length of a fade says nothing of the link, so then any run of losses counts as a usual one.

        That leaves the PRR while the link is alive. If losses are independent after all, it is unbiased.
        """
        self._sequence = sequence
        self._stray = None
        self.sent += 1 + self.sent / max(self._heard, 1) if may_fade and gap > 1 else gap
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
        """A link layer that announces its frames knows how many it missed, and needs no numbers."""
        self.note_beacons(heard, sent)
        self.best = max(self.best, self.prr_min - self.standard_error)

    def note_beacons(self, heard: float, sent: float) -> None:
        """As `note_burst`, of frames that do not show that the neighbour hears this mote."""
        self.frames += 1
        self.silent_hours = 0
        self.has_bursts = True
        if sent:
            self._add(heard, sent)

    @property
    def has_fallen(self) -> bool:
        """Whether it has surely been better than it now seems."""
        return self.prr_min < self.best - _FALL

    def odds_of_recovery(self, heard: int, sent: int) -> float:
        """The log of how much likelier that burst is if the link is back at its best than if it is not."""
        if self.prr_in >= self.best - _FALL:
            return 0.0
        missed = sent - heard
        return heard * log(self.best / self.prr_in) + missed * log((1 - self.best) / (1 - self.prr_in))

    def restore(self) -> None:
        """Take it to be as good both ways as it has been."""
        self.recall(max(self.best, self.prr_in), _RESTORED_FRAMES, max(self.best, self.prr_out))

    @property
    def reported(self) -> float:
        """What the neighbour last said of the link to it, or 0."""
        return self._reported or 0.0

    # To the neighbour

    def take_report(self, prr: float) -> None:
        """The neighbour has counted those of our tries that it heard, so they are not counted again."""
        self._reported = min(max(prr, DEAF), 1.0)
        self._tries = self._arrived = 0.0
        self._estimate()

    def note_tries(self, tries: int, was_answered: bool) -> None:
        """Count the tries of a question. Some went unanswered only because the answer was lost."""
        answer_lost = self.prr_out * (1 - self.prr_in) / (1 - self.prr_round_trip)
        self._tries += tries
        self._arrived += 1 + (tries - 1) * answer_lost if was_answered else 0
        self._estimate()

    # Both ways

    @property
    def is_known(self) -> bool:
        """Whether there is more to go by than a first few frames, which may follow a long absence."""
        return self._reported is not None or self.sent > _FEW_FRAMES + _GAP_MAX

    @property
    def standard_error(self) -> float:
        """The standard error of either estimate, if the neighbour has heard as much as we have."""
        prr = self.prr_min
        return sqrt(prr * (1 - prr) / self.sent)

    def age(self) -> None:
        """Call this hourly. A link that has delivered only a frame or two and then nothing is a poor one."""
        if not self.frames and self._heard < _FEW_FRAMES:
            self.sent = min(self.sent + _SILENT_HOUR_FRAMES, _MEMORY_FRAMES)
        self.best = max(self.best - _BEST_LOST_AN_HOUR, 0.0)
        self.frames //= 2
        self.silent_hours = min(self.silent_hours + 1, GONE_HOURS)
        self._tries /= 2
        self._arrived /= 2
        self._estimate()
