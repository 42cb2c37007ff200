"""Landslides: too many motes fall silent for any seal, and stay so for hours while the others go on logging.

Each ends in one of three ways. With `rollcall` the motes are dead for good, and a roll call writes them off.
With `blackout` they boot again, and with `partition` they were running all along, behind a cut.
"""

import random
from contextlib import suppress

from checks.history.drone import probe

ENDS = "rollcall", "blackout", "partition"
_CALM_HOURS = 3  # between landslides
_LATE_SEAL_HOURS = 2.5  # after each, in which faults, probes and flights are aimed at the late seal
_PROBES_IN_THE_WAIT = 3


class Landslides:
    def __init__(self, bench, drone, faults):
        self._bench, self._drone, self._faults = bench, drone, faults
        self._rng = random.Random(f"{bench.options.seed} landslides")

    def play(self):
        bench, options, rng = self._bench, self._bench.options, self._rng
        for end in options.landslides.split(","):
            bench.sleep(_CALM_HOURS)
            struck = rng.sample(self._faults.living()[options.spared :], options.buried)
            with self._faults.holding("landslide", struck, lambda: bench.await_round(rng), end=end):
                self._faults.buried.update(struck)
                getattr(self, end)(struck)
                self._faults.buried.difference_update(struck)
            self._test_the_late_seal(struck)

    def rollcall(self, struck):
        bench, faults = self._bench, self._faults
        faults.gone.update(struck)
        bench.kill(*struck)
        for board in struck:
            bench.note("loss", mote=board.mote, how="destroyed")
        self._wait()
        while not self._drone.fly("--roll-call", "--trust-clock").get("stands"):
            bench.sleep(0.5)  # other faults have left too few to answer

    def blackout(self, struck):
        self._bench.kill(*struck)
        self._wait()
        self._bench.start(*struck)

    def partition(self, struck):
        with self._faults.parted(struck):
            self._wait()

    def _wait(self):
        """A probe has a quorum of the survivors or three fifths of them, and none of the busiest sources."""
        bench, options = self._bench, self._bench.options
        began = bench.hour()
        for count in range(1, _PROBES_IN_THE_WAIT + 1):
            bench.sleep_until(began + options.wait_hours * count / _PROBES_IN_THE_WAIT)
            survivors = [board for board in self._faults.living() if board not in self._faults.buried]
            size = min(options.quorum, -(-3 * (len(survivors) - 1) // 5))
            self._probe(self._quiet_first(survivors)[:size])

    def _test_the_late_seal(self, struck):
        """Those that come back have the least of what waited, so they are the first of each quorum."""
        bench, faults, rng = self._bench, self._faults, self._rng
        until = bench.hour() + _LATE_SEAL_HOURS
        bench.go(faults.strike_the_next_rounds, random.Random(rng.random()))
        while bench.hour() < until:
            bench.await_round(rng)
            bench.sleep(rng.uniform(0, 0.3))
            order = sorted(self._quiet_first(faults.living()), key=lambda board: board not in struck)
            self._probe(quorum := order[: bench.options.quorum])
            if bench.air and rng.random() < 0.5:
                self._drone.fly(over=quorum)

    def _quiet_first(self, boards):
        shuffled = self._rng.sample(boards, len(boards))
        return sorted(shuffled, key=lambda board: (board.mote < 2, board in self._faults.busy))

    def _probe(self, boards):
        with suppress(FileNotFoundError):  # one was wiped just then
            probe(self._bench, boards)
