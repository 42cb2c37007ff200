"""A few large faults on the same motes, each timed by a roll call or by an earlier one.

A seed picks one large *target*, and each fault hits that, the rest of the basin, a part of either, or one
mote.
"""

import random
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from frostline.audit.record import Points
from frostline.audit.subsets import distances_m
from frostline.audit.torture.fault_schedule import YEAR_HOURS, Table

_SECOND = 1 / 3_600
_QUIET_START_HOURS = 1.2  # so that something is sealed before the first fault
_BOOTS_MAX = (200, 600, 2_400)  # of one reboot loop, over all its motes, since each takes time to simulate
_STEPS_MAX = (12_000, 12_000, 90_000)  # of one creeping clock, likewise
_FADE_HOURS_MAX = 6  # the checker follows a fade minute by minute


class Period(NamedTuple):
    """From one survey hour to another."""

    at: float
    until: float


class AimedFaults:
    """One seed's faults. `periods` has the time of each that was drawn, and `faults` their tables."""

    def __init__(
        self,
        positions_m: Points,
        quorum: int,
        roll_calls: list[float],
        window: int,
        hours: float,
        rng: random.Random,
    ) -> None:
        self.faults: list[Table] = []
        self.periods: list[Period] = []
        self._positions_m = positions_m
        self._roll_calls = roll_calls
        self._rng = rng
        self._window = window
        self._hours = hours
        self._everyone = list(range(len(positions_m)))
        # Most often both sides are a quorum, and the rest alone can hold a roll call.
        least = quorum / len(positions_m)
        shares = rng.uniform(1 / 3, least), rng.uniform(least, 0.49), rng.uniform(0.5, 0.7), 1
        (share,) = rng.choices(shares, (1, 7, 1, 1))
        self.target = self._some(self._everyone, share)
        self.rest = sorted(set(self._everyone).difference(self.target)) or self._some(self._everyone, 0.4)
        self.single_mote = rng.choice(self.target)
        self._dead: set[int] = set()

    def add_fault(self, may_fade: bool) -> None:
        adders: dict[Callable[[Period, list[int]], None], int] = {
            self._outage: 6,
            self._loss_of_flash: 5,
            self._partition: 4,
            self._wrong_clock: 6,
            self._reboot_loop: 1,
            self._destruction: 2,
            self._loss_or_echo: 1,
        }
        if may_fade:
            adders[self._fade] = 4
        (adder,) = self._rng.choices(list(adders), list(adders.values()))
        period = self.when()
        adder(period, self.whom(lone_weight=5 if adder in (self._wrong_clock, self._reboot_loop) else 1))
        self.periods.append(period)

    def whom(self, lone_weight: int = 0) -> list[int]:
        rng = self._rng
        choices = [
            self.target,
            self.rest,
            self._some(rng.choice((self.target, self.rest)), rng.uniform(0.2, 0.9)),
            self._everyone,
            [self.single_mote],
        ]
        return rng.choices(choices, (6, 5, 2, 1, lone_weight))[0]

    def when(self) -> Period:
        rng = self._rng
        call = rng.choice(self._roll_calls[: max(len(self._roll_calls) * 2 // 3, 1)])
        across = Period(call - self._while(), call + self._length(call))
        choices = [across, across, self._from(call + self._while()), self._from(rng.uniform(0, call))]
        if self.periods:
            earlier = rng.choice(self.periods)
            during = rng.uniform(*earlier)
            choices += [
                earlier,
                earlier,
                earlier,
                Period(during, earlier.until),
                self._from(during),
                self._from(during),
                self._from(earlier.until + self._while()),
            ]
        at, until = rng.choice(choices)
        at = min(max(at, _QUIET_START_HOURS), self._hours - 0.1)
        return Period(round(at, 6), round(min(max(until, at + _SECOND), self._hours + 1), 6))

    def _from(self, at: float) -> Period:
        return Period(at, at + self._length(at))

    def _call_after(self, at: float) -> float:
        return next((call for call in self._roll_calls if call > at), self._hours)

    def _a_side(self) -> list[int]:
        return self._rng.choice((self.target, self.rest))

    def _moment(self) -> float:
        """Less than a round takes."""
        return self._rng.uniform(_SECOND, 30 * _SECOND)

    def _while(self) -> float:
        return self._rng.choice((2 * _SECOND, 0.05, 0.5, 2)) * self._rng.uniform(0.3, 1)

    def _length(self, at: float) -> float:
        """A while, some hours, to about the next roll call, or about a window and more."""
        rng = self._rng
        some_hours = rng.uniform(1, max(self._window / 4, 3))
        lengths = (
            self._while(),
            some_hours,
            max(self._call_after(at) - at + rng.choice((-1, 1)) * self._while(), _SECOND),
            self._window * rng.uniform(0.7, 2),
        )
        return rng.choices(lengths, (3, 3, 3, 2))[0]

    def _some(self, among: list[int], share: float) -> list[int]:
        """Most often a patch."""
        count = max(round(share * len(among)), 1)
        if self._rng.random() < 0.25:
            return sorted(self._rng.sample(among, count))
        places_m = self._positions_m[among]
        rim = np.argsort(-distances_m(places_m, places_m.mean(axis=0)))[: len(among) // 3 + 1].tolist()
        nearest = np.argsort(distances_m(places_m, places_m[self._rng.choice(rim)]))
        return sorted(among[place] for place in nearest[:count])

    def _add(self, kind: str, at: float, motes: list[int], **keys: float) -> None:
        if at < self._hours:
            rounded = {key: round(value, 6) for key, value in keys.items()}
            self.faults.append({"at": round(at, 6), "kind": kind, **rounded, "motes": motes})

    def _outage(self, period: Period, motes: list[int]) -> None:
        self._add(self._rng.choice(("freeze", "crash")), period.at, motes, until=period.until)

    def _partition(self, period: Period, motes: list[int]) -> None:
        """The drone may not reach them either, for the first roll call of it."""
        motes = motes if motes != self._everyone else self.rest
        self._add("partition", period.at, motes, until=period.until)
        call = next((call for call in self._roll_calls if period.at < call < period.until), None)
        if call and self._rng.random() < 0.5:
            self._add("freeze", max(call - self._while(), period.at), motes, until=call + self._while())

    def add_turns(self) -> None:
        """From roll call to roll call, either side may be hit, so that rosters come and go."""
        rng = self._rng
        first = rng.randrange(max(len(self._roll_calls) // 3, 1))
        calls = self._roll_calls[first : first + rng.randint(2, 6)]
        self.periods += [Period(call, self._call_after(call)) for call in calls]
        for number, call in enumerate(calls):
            shift = rng.choice((-1, -1, 1)) * self._moment()
            kind = rng.choice(("freeze", "crash", "partition", "partition", None))
            if kind:
                self._add(kind, call + shift, self._a_side(), until=self._call_after(call) + shift)
            if rng.random() < 0.3:
                self._add("freeze", call - self._moment(), self._a_side(), until=call + self._moment())
            if number and rng.random() < 0.5:
                self._loss_of_state(call + self._moment(), calls[:number])

    def _loss_of_state(self, at: float, earlier_calls: list[float]) -> None:
        rng = self._rng
        until = at + self._moment()
        kind = rng.choice(("rollback", "rollback", "rollback", "wipe", "destroy"))
        if kind == "rollback":
            to = rng.choice(earlier_calls[-2:]) + rng.choice((-1, 1)) * self._moment()
            self._add(kind, at, self._a_side(), until=until, to=to)
        elif kind == "wipe":
            self._add(kind, at, self._a_side(), until=until)
        else:
            self._destruction(Period(at, until), self._a_side())

    def _loss_of_flash(self, period: Period, motes: list[int]) -> None:
        rng = self._rng
        until = rng.choice((period.until, period.at + self._while()))
        period = Period(period.at, min(period.until, until))
        kind = rng.choice(("wipe", "wipe", "wipe", "rollback", "rollback", "corrupt"))
        if kind == "corrupt":
            self._add(kind, period.at, motes, bits=rng.choice((8, 60, 500, 5_000)))
        elif kind == "wipe":
            self._add(kind, period.at, motes, until=period.until)
            if rng.random() < 0.3:  # a spare's clock starts at zero
                self._zeroed_clock(period, motes)
        else:
            marks = [*self._roll_calls, *(time for earlier in self.periods for time in earlier), period.at]
            near = rng.choice([mark for mark in marks if mark <= period.at])
            to = near + rng.choice((-1, 1)) * self._while()
            self._add(kind, period.at, motes, until=period.until, to=min(max(to, 0), period.at))

    def _wrong_clock(self, period: Period, motes: list[int]) -> None:
        ways = self._jumping_clock, self._creeping_clock, self._stopped_clock, self._zeroed_clock
        self._rng.choice(ways)(period, motes)

    def _jumping_clock(self, period: Period, motes: list[int]) -> None:
        """It may jump back again as the span ends."""
        size = self._rng.choice((0.02, 0.2, self._window / 4, self._window, YEAR_HOURS))
        hours = self._rng.choice((-1, 1)) * size * self._rng.uniform(1, 3)
        self._add("skew", period.at, motes, hours=hours)
        if self._rng.random() < 0.4:
            self._add("skew", period.until, motes, hours=-hours)

    def _creeping_clock(self, period: Period, motes: list[int]) -> None:
        """Fast, slow or all but stopped, in steps too small to be told from the passing of time."""
        motes = self._rng.choice((motes, motes, motes, self._everyone))
        step = self._rng.choice((0.03, self._rng.uniform(0.005, 0.03)))
        every = step / (rate := self._rng.choice((0.1, 1, 6, 9, -0.5, -1)))
        steps = min(
            int(max(period.until - period.at, 1) / abs(every)),
            self._rng.choice(_STEPS_MAX) // len(motes),
            1_500,
        )
        for number in range(steps):
            self._add("skew", period.at + number * abs(every), motes, hours=step if rate > 0 else -step)

    def _stopped_clock(self, period: Period, motes: list[int]) -> None:
        """It stands still through an outage."""
        self._outage(period, motes)
        self._add("skew", period.at, motes, hours=period.at - period.until)

    def _zeroed_clock(self, period: Period, motes: list[int]) -> None:
        """It reads zero as the mote boots."""
        skews = (one for one in self.faults if one["kind"] == "skew" and one["at"] <= period.until)
        lead = sum(skew["hours"] for skew in skews if motes[0] in skew["motes"])
        self._add("crash", period.at, motes, until=period.until)
        self._add("skew", period.at, motes, hours=-period.until - lead)

    def _reboot_loop(self, period: Period, motes: list[int]) -> None:
        rng = self._rng
        every = rng.choice((1.2, 1.2, 10, 100, 900)) * _SECOND * rng.uniform(1, 1.5)
        boots = min(int(max(period.until - period.at, 1) / every), rng.choice(_BOOTS_MAX) // len(motes))
        down = every * rng.uniform(0.1, 0.6)
        for number in range(max(boots, 2)):
            self._add("crash", period.at + number * every, motes, until=period.at + number * every + down)

    def _destruction(self, period: Period, motes: list[int]) -> None:
        """Up to 40% of the basin, or now and then more than half, which only the operator can mend."""
        room = int(self._rng.choice((0.2, 0.4, 0.4, 0.53)) * len(self._everyone)) - len(self._dead)
        if room > 0 and (living := [mote for mote in motes if mote not in self._dead]):
            doomed = self._some(living, min(room / len(living), 1))
            self._dead.update(doomed)
            self._add("destroy", period.at, doomed)

    def _fade(self, period: Period, motes: list[int]) -> None:
        chance = self._rng.choice((0.02, 0.1, 0.3))
        minutes = self._rng.choice((0.05, 1, 10, 60))
        until = min(period.until, period.at + _FADE_HOURS_MAX)
        self._add("fade", period.at, motes, until=until, chance=chance, minutes=minutes)

    def _loss_or_echo(self, period: Period, motes: list[int]) -> None:
        rng = self._rng
        until = min(period.until, period.at + 3)
        if rng.random() < 0.5:
            self._add("loss", period.at, motes, until=until, loss=rng.choice((0.3, 0.6, 0.9)))
        else:
            delay = rng.choice((0.01, 1, self._window))
            self._add("echo", period.at, motes, until=until, chance=rng.choice((0.1, 0.5)), delay=delay)
