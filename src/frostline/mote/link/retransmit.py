"""Sending something again and again until it is answered."""

from frostline.mote.time.timers import STEP_S, Action, Timers


class RetryPolicy:
    """How many times to send, and how long to wait for an answer at first."""

    def __init__(self, tries: int, first_wait_s: float = STEP_S) -> None:
        self.tries = tries
        self.first_wait_s = first_wait_s

    def no_faster_than(self, wait_s: float) -> "RetryPolicy":
        """For a neighbour that wakes only so often."""
        return RetryPolicy(self.tries, max(self.first_wait_s, wait_s))


class Retransmitter:
    """A retransmission timer. It sends until it is stopped, or calls `give_up` when its tries run out."""

    def __init__(self, timers: Timers) -> None:
        self._timers = timers
        self._attempt: tuple[Action, RetryPolicy, Action] | None = None
        self._tries = 0

    def start(self, send: Action, policy: RetryPolicy, give_up: Action) -> None:
        self._attempt = send, policy, give_up
        self._tries = 0
        self._again()

    def renew(self) -> None:
        """A part of the answer has come, so the tries count afresh."""
        self._tries = min(self._tries, 1)

    def stop(self) -> None:
        self._attempt = None
        self._timers.cancel(self._again)

    def _again(self) -> None:
        """The wait grows, in case the silence is only a slow neighbour."""
        assert self._attempt
        send, policy, give_up = self._attempt
        if self._tries == policy.tries:
            give_up()
            return
        self._timers.after(policy.first_wait_s + STEP_S * self._tries / 6, self._again)
        self._tries += 1
        send()
