"""One run: readings throughout; faults, flights and probes for some hours; then a calm that must seal."""

import random
from contextlib import suppress
from threading import Event

from checks.history.bench import Bench
from checks.history.changes import change_the_settings, upgrade
from checks.history.drone import Drone, probe
from checks.history.faults import Faults
from checks.history.flights import Flights
from checks.history.landslide import Landslides
from checks.history.office import Office
from checks.history.sensors import Sensors
from checks.history.shifts import Shifts
from checks.program import wait_until

_CALM_BEFORE_HOURS = 2.5
_CALM_AFTER_HOURS = 7


def play(root, options):
    with Bench(root, options) as bench:
        bench.set_up()
        faults, drone = Faults(bench), Drone(bench)
        sensors = Sensors(bench, faults.living)
        faults.connect()
        if office := options.gateways and Office(bench, drone, faults):
            office.open()
        bench.start(*bench.boards)
        bench.callback((is_over := Event()).set)
        watcher = bench.go(bench.watch_for_stalls, is_over, is_awaited=False)
        drone.fly()  # no mote vouches for the time before this
        for board in bench.boards:
            bench.go(sensors.follow_fates, board)
        bench.go(sensors.offer)
        if office:
            bench.go(office.watch_until, sensors.is_over)
        bench.sleep(_CALM_BEFORE_HOURS)
        if options.earlier:
            upgrade(bench, faults, drone)

        end, changes_at = bench.hour() + options.hours, bench.hour() + options.hours / 4
        changes = options.later_k or options.later_window
        for thread in (
            *([bench.go(change_the_settings, bench, faults, drone, changes_at, end)] if changes else []),
            *([bench.go(Landslides(bench, drone, faults).play)] if options.landslides else []),
            *([bench.go(Shifts(bench, faults).play)] if options.shifts else []),
            *([bench.go(office.fail_until, end)] if office else []),
            bench.go(faults.strike_until, end),
            bench.go(Flights(bench, drone, faults, sensors).fly_until, end),
            bench.go(sensors.upload_until, end),
            bench.go(_probe_until, end, bench, faults),
        ):
            thread.join()
        wait_until(lambda: not faults.busy, "the faults end", 600)

        drone.fly("--roll-call", "--trust-clock")
        if drone.keyless:  # as `fly` advises, or their readings would rightly stay pending
            drone.fly("--roll-call", "--trust-clock")
        bench.sleep(_CALM_AFTER_HOURS)
        sensors.is_over.set()
        for thread in bench.threads:
            thread.join(30)
        sensors.ask_once_more()
        if office:
            bench.sleep(1)
            office.close()
        drone.fly()
        is_over.set()
        watcher.join()
        flashes = [board.flash.stat().st_size for board in faults.living()]
        bench.note("end", flashes=flashes, air_lag_s=bench.air.lag_s.value if bench.air else 0)
        bench.kill(*bench.boards)


def _probe_until(end, bench, faults):
    """Each probe is of a random quorum, or of those that were lately away. In a slide, it is of survivors."""
    rng, every = random.Random(f"{bench.options.seed} probes"), bench.options.probe_every
    while every and (due := bench.hour() + every * rng.uniform(0.5, 1.5)) < end:
        bench.sleep_until(due)
        living = [board for board in faults.living() if board not in faults.buried]
        order = dict.fromkeys([*faults.absentees[: rng.choice([0, 9])], *rng.sample(living, len(living))])
        with suppress(FileNotFoundError):  # one was wiped just then
            probe(bench, [board for board in order if board in living][: bench.options.quorum])
