"""Sending something again and again until it is answered."""

from frostline.formats.value import Value
from frostline.mote.time.timers import STEP_S, Action, Timers

_SLOW_TRIES = 45


class RetryPolicy(Value):
    """How many times to send, and how long to wait for an answer."""

    def __init__(
        self, tries: int, first_wait_s: float = STEP_S, slow_tries: int = 0, slow_wait_s: float = 0.0
    ) -> None:
        self.tries = tries
        self.first_wait_s = first_wait_s
        self.slow_tries = slow_tries  # the last of `tries`, which are far apart
        self.slow_wait_s = slow_wait_s

    def fields(self) -> tuple[int, float, int, float]:
        return self.tries, self.first_wait_s, self.slow_tries, self.slow_wait_s

    def short(self) -> "RetryPolicy":
        """For when there is somewhere else to turn."""
        return RetryPolicy(self.tries * 2 // 5, self.first_wait_s, self.slow_tries, self.slow_wait_s)

    def no_faster_than(self, wait_s: float) -> "RetryPolicy":
        """For a neighbour that wakes only so often."""
        return RetryPolicy(self.tries, max(self.first_wait_s, wait_s), self.slow_tries, self.slow_wait_s)

    def slower_by(self, wait_s: float) -> "RetryPolicy":
        return RetryPolicy(self.tries, self.first_wait_s + wait_s, self.slow_tries, self.slow_wait_s)

    def outlasting(self, spell_s: float) -> "RetryPolicy":
        """For when the link may be dead for so long, and then come back."""
        return RetryPolicy(self.tries + _SLOW_TRIES, self.first_wait_s, _SLOW_TRIES, spell_s / _SLOW_TRIES)

    def wait_s(self, tries: int) -> float:
        """The wait after that many tries. It grows, in case the silence is only a slow neighbour."""
        quick_tries = self.tries - self.slow_tries
        if tries >= quick_tries:
            return self.slow_wait_s
        return self.first_wait_s + STEP_S * tries * 3 / max(quick_tries, 18)


class _Attempt:
    """What is being sent."""

    def __init__(self, send: Action, policy: RetryPolicy, give_up: Action) -> None:
        self.send = send
        self.policy = policy
        self.give_up = give_up


class Retransmitter:
    """A retransmission timer. It sends until it is stopped, or calls `give_up` when its tries run out."""

    def __init__(self, timers: Timers) -> None:
        self._timers = timers
        self._attempt: _Attempt | None = None
        self._tries = 0

    def start(self, send: Action, policy: RetryPolicy, give_up: Action) -> None:
        self._attempt = _Attempt(send, policy, give_up)
        self._tries = 0
        self._again()

    def renew(self) -> None:
        """A part of the answer has come, so the tries count afresh."""
        self._tries = min(self._tries, 1)

    def stop(self) -> None:
        self._attempt = None
        self._timers.cancel(self._again)

    def _again(self) -> None:
        attempt = self._attempt
        assert attempt
        if self._tries == attempt.policy.tries:
            attempt.give_up()
            return
        self._timers.after(attempt.policy.wait_s(self._tries), self._again)
        self._tries += 1
        attempt.send()
