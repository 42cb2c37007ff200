"""Real motes, a real gateway, a real office, Mosquitto and InfluxDB, of which each is killed in turn."""

import signal
from contextlib import ExitStack
from datetime import UTC, datetime
from itertools import count

import pytest

from frostline.drone.archive.with_office import open_with_office
from frostline.formats.probe import ProbeLayout
from tests.support.bench import Bench, wait_until
from tests.support.commands import PROGRAM, frostline, told_in_json
from tests.support.office_rig import Broker, Hook, Influx, Program

PROBE = ProbeLayout([0, 1])
SITE = "--motes", 8, "--readings-per-hour", 30, "--quorum", 3, "--holders", 3, "--depths", "0,1"
GATEWAY, FALLEN = 0, {5, 6, 7}


class GatewayBench(Bench):
    def _command(self, mote):
        credential = self.survey.parent / "gateways" / f"{mote}.credential"
        return [*super()._command(mote), *["--gateway", credential] * (mote == GATEWAY)]


@pytest.mark.long
def test_every_reading_comes_home_once_and_a_landslide_is_named(tmp_path_factory):
    folder = tmp_path_factory.mktemp("gw")  # a short name, since a socket's path is limited
    with ExitStack() as stack:
        enter = stack.enter_context
        bench, hook = enter(GatewayBench(folder, SITE)), enter(Hook())
        broker, influx = enter(Broker(folder / "mqtt")).start().listen(), enter(Influx(folder / "db")).start()
        home, office = bench.survey.parent, enter(Program(folder, "office"))
        frostline("office", "admit", home, GATEWAY, "--url", f"https://127.0.0.1:{office.port}")
        office.command = [PROGRAM, "office", "run", home, "--listen", f"127.0.0.1:{office.port}"]
        office.command += "--mqtt", broker.url, "--influx", influx.url, "--webhook", hook.url
        office.start()
        bench.start(*range(8))
        logged, turns = {}, count()

        def log():
            """A profile at each mote but the gateway. Returns their ids."""
            turn, taken = next(turns), []
            for mote in range(1, 8):
                time, value = datetime(2026, 8, 1, turn, tzinfo=UTC), turn + mote / 8
                taken.append(bench.sensor(mote).submit(PROBE.pack([value, 0], time)))
                logged[taken[-1]] = mote, f"{time:%FT%TZ}", value
            return taken

        def archived():
            with open_with_office(home / "drone" / "archive.sqlite") as archive:
                return [one.reading for one in archive.readings()]

        def wait_for_seals(readings):
            for one in readings:
                assert bench.sensor(logged[one][0]).wait(one, 300) == "sealed"

        def wait_for_the_office():
            wait_until(lambda: set(archived()) >= set(logged), "the office has every reading")

        log()
        wait_for_the_office()
        office.kill()
        wait_for_seals(log())  # so the gateway has them on its disk
        wait_for_seals(log())
        bench.kill(GATEWAY)
        bench.start(GATEWAY)
        broker.kill(signal.SIGTERM)  # which saves its subscribers' queues
        office.start()
        wait_for_the_office()
        influx.kill()
        log()
        broker.start()
        wait_for_the_office()
        office.kill()
        influx.start()
        office.start()
        assert sorted(archived()) == sorted(logged)

        def published():
            values = broker.messages("values")
            return {one["readings"][0]: (one["mote"], one["time"], one["values"]["0"]) for one in values}

        def written():
            rows = influx.ask("SELECT mote, value FROM borehole WHERE depth_m = '0'")
            return sorted((int(row["mote"]), row["time"], row["value"]) for row in rows)

        wait_until(lambda: published() == logged and written() == sorted(logged.values()), "all is published")

        def alarms(kind):
            return [one for one in hook.posted if one["kind"] == kind]

        urgent = bench.sensor(3).submit(b"rockfall", urgent=True)
        wait_until(lambda: alarms("urgent_reading"), "the urgent reading raises an alarm")
        assert alarms("urgent_reading")[0]["record"]["readings"] == [urgent]
        wait_until(lambda: "8 heard" in frostline("status", home).stdout, "all are heard")
        hook.posted.clear()
        bench.kill(*FALLEN)

        def named(kind):
            return {mote for one in alarms(kind) for mote in one["motes"]}

        wait_until(lambda: named("silent_region") >= FALLEN, "the landslide is named")
        bench.start(*FALLEN)
        wait_until(lambda: named("region_heard") >= FALLEN, "the motes are heard again")

        frostline("fly", home, "--radio", bench.radio)
        assert sorted(archived()) == sorted([*logged, urgent])
        assert told_in_json("archive", "check", home)["readings"] == len(logged) + 1
