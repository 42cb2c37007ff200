"""Flights at random times. Each kind is a method, which is given the options that every kind may have."""

import random
import shutil
import signal
import time
from contextlib import suppress

from checks.history import keeping
from checks.history.bench import SPARES
from checks.program import wait_until

KINDS = "plain,plain,aimed,part,rollcall,killed,sigterm,paused,lossy,sorties,newkey,replace"


class Flights:
    def __init__(self, bench, drone, faults, sensors):
        self._bench, self._drone, self._faults, self._sensors = bench, drone, faults, sensors
        self._backups = []

    def fly_until(self, end):
        bench, options = self._bench, self._bench.options
        rng, every = random.Random(f"{options.seed} flights"), options.fly_every or options.window / 3
        drawn = bench.draw(options.flights.split(","), rng)
        while (due := bench.hour() + every * rng.uniform(0.3, 1.5)) < end:
            bench.sleep_until(due)
            with self._drone.lock:
                self._fly(next(drawn), random.Random(rng.random()))

    def _fly(self, kind, rng):
        if self._drone.folder.exists() and not self._bench.options.gateways:  # whose office is writing there
            backup = shutil.copytree(self._drone.folder, self._bench.new_path("backup"))
            self._backups = [*self._backups[-3:], backup]
        keeper = keeping.Keeping(self._bench, self._drone, self._faults.living, self._backups)
        getattr(keeper if kind in keeping.KINDS else self, kind)(
            ["--trust-clock"] if rng.random() < 0.3 else [], rng
        )

    def plain(self, options, rng):
        self._drone.fly("--start-over", *options)

    # Where and when it flies

    def aimed(self, options, rng):
        """It comes within reach in mid-round."""

        def arrive(process):
            self._bench.await_round(rng)
            self._drone.reach(self._faults.living())

        if self._bench.air:
            wait_s = self._bench.real_s(1.3) + 1
            self._drone.fly("--start-over", *options, over=[], wait_s=wait_s, meanwhile=arrive)
        else:
            self.plain(options, rng)

    def part(self, options, rng):
        living, count = self._faults.living(), self._bench.options.quorum + rng.choice([-1, 0, 0, 1])
        self._drone.fly(*options, over=rng.sample(living, min(count, len(living))))

    def lossy(self, options, rng):
        self._drone.fly(*options, delivery=0.9)

    def sorties(self, options, rng):
        living = self._faults.living()
        order = rng.sample(living, len(living))
        for place, sortie in enumerate([("first", "--start-over"), ("next",), ("last",)]):
            self._drone.fly("--sortie", *sortie, *options, over=order[place::3])

    # What befalls the drone

    def killed(self, options, rng):
        self._signal_in_the_air("killed", [signal.SIGKILL], options, rng)

    def sigterm(self, options, rng):
        self._signal_in_the_air("sigterm", [signal.SIGTERM], options, rng)

    def paused(self, options, rng):
        self._signal_in_the_air("paused", [signal.SIGSTOP, signal.SIGCONT], options, rng)

    def _signal_in_the_air(self, mishap, signals, options, rng):
        def strike(process):
            with suppress(TimeoutError):
                wait_until((self._drone.folder / "archive.sqlite-wal").exists, "the archive is open", 20)
            time.sleep(rng.uniform(0, 1.5))
            for number in signals:
                process.send_signal(number)
                time.sleep(rng.uniform(0, 3) if number == signal.SIGSTOP else 0)
            return mishap

        self._drone.fly(*options, *rng.choice([[], ["--roll-call"]]), meanwhile=strike)

    # What the operator does

    def rollcall(self, options, rng):
        living = self._faults.living()
        over = rng.sample(living, len(living) - rng.choice([0, 0, 1, 2]))
        self._drone.fly("--roll-call", *options, over=over)

    def newkey(self, options, rng):
        self.plain(["--new-key", *options], rng)

    def replace(self, options, rng):
        """A mote dies for good and is retired, and a new one is added. Not on a grid."""
        bench, faults = self._bench, self._faults
        if len(faults.gone) == SPARES or bench.options.columns:
            self.plain(options, rng)
            return
        with faults.lock:
            if not (free := [board for board in faults.living() if board not in faults.busy]):
                return
            faults.gone.add(old := rng.choice(free))
        bench.kill(old)
        bench.note("loss", mote=old.mote, how="destroyed")
        bench.provision("--add", 1)
        with faults.lock:
            faults.busy.add(new := bench.add_board())
        bench.note("loss", mote=new.mote, how="added")
        faults.connect()
        bench.start(new)
        faults.busy.discard(new)
        bench.go(self._sensors.follow_fates, new)
        self.plain(["--retire", _ids(faults.gone), "--roll-call", *options], rng)

    def restore(self, options, rng):
        """Safety assumes the archive's record of rosters, so use this only where no flight changes them."""
        if self._backups:
            shutil.rmtree(self._drone.folder)
            shutil.copytree(rng.choice(self._backups), self._drone.folder)
            self._bench.note("archive", how="restore")
        self.plain(options, rng)

    def lose(self, options, rng):
        """The archive and its backups are lost, and the operator does as `fly` then advises."""
        if self._backups:
            self._backups = []
            shutil.rmtree(self._drone.folder)
            self._bench.survey.with_name("archives.txt").unlink()
            self._bench.note("archive", how="lose")
            options = ["--recover", _ids(self._faults.living()), *options]
        self.plain(options, rng)
        if "--recover" in options and self._drone.is_told_to_recover:
            self.plain(options, rng)


def _ids(boards):
    return ",".join(str(board.mote) for board in boards)
