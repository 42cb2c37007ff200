"""What happens inside the emulated machine. It drives the motes by the commands and the sensor's client.

The 64 motes stand on a square grid, each linked to the 8 round it, and a fifth of all frames are lost.
Sensors offer readings for five hours. Meanwhile six daemons are killed in mid-round and started again, and
one interface goes down for a while. Then 26 are killed for good in mid-round, a corner of 16 among them.
With no time for repair, the drone sweeps the grid, and must return every reading that any sensor saw sealed.
"""

import json
import platform
import random
import shutil
import sys
import threading
import time
import tomllib
from contextlib import closing
from dataclasses import astuple, dataclass
from itertools import combinations
from pathlib import Path

from checks.devices.daemons import KernelDaemons
from checks.devices.hardware import ONE_LOST_IN, Air, make_partitions
from checks.program import attempt, call, read_table, start, wait_until, write_table
from frostline.device.flash import open_flash
from frostline.device.sensor import NoDaemon, NoReply, NotAccepted
from frostline.formats.survey import BLOCK_BYTES

SIDE = 8
MOTES = SIDE * SIDE
READINGS_PER_HOUR = 24  # so the quorum is 28, and the holders are the default 40
HOURS = 5
CRASHED = 6
DESTROYED = 26  # 40%
CORNER = [mote for mote in range(MOTES) if mote % SIDE < SIDE // 2 and mote // SIDE < SIDE // 2]
OWED_AFTER_HOURS = 3  # promise 7: 99% seal within so long, with up to two thirds of a quorum silent
DRONE_ROWS = 3  # of the grid, that are in its reach at once
DRONE_ROW_REAL_S = 15
WORK = Path("/tmp/trial")


@dataclass(slots=True)
class Offer:
    """A row of the ledger: one reading, as its sensor saw it."""

    hour: float
    mote: int
    payload: str
    reading: str = ""
    state: str = "pending"


class Trial:
    """`figures` and `failed` grow as it goes."""

    def __init__(self, speed):
        self.figures = {"kernel": platform.release(), "speed": speed}
        self.failed = []
        self.offers = []
        self._began_s = time.monotonic()
        self._rng = random.Random(1)
        self._speed = speed
        self._survey = WORK / "survey" / "survey.toml"
        self._air = Air(MOTES)
        for one, other in combinations(range(MOTES), 2):
            if abs(one % SIDE - other % SIDE) <= 1 and other // SIDE - one // SIDE <= 1:
                self._air.link(one, other)
        (WORK / "logs").mkdir(parents=True)
        *flashes, self._spare_flash = make_partitions(MOTES + 1)
        self._daemons = KernelDaemons(WORK / "motes", flashes, WORK / "logs")
        options = "--motes", MOTES, "--readings-per-hour", READINGS_PER_HOUR, "--speed", speed
        call("survey", "new", self._survey.parent, *options)
        rows = "".join(f"{mote},{self._air.eui64(mote)}\n" for mote in range(MOTES))
        (WORK / "radios.csv").write_text(f"mote,eui64\n{rows}")
        call("provision", self._survey, "--eui64s", WORK / "radios.csv", "--out", WORK / "motes")
        self._start_unix_s = tomllib.loads(self._survey.read_text())["start_unix_s"]

    def play(self):
        self._try_erasing()
        self._say(f"starting {MOTES} daemons on emulated radios and flash, under Linux {platform.release()}")
        self._daemons.start(range(MOTES))
        self._fly()  # no mote vouches for the time before this
        first = self._hour()
        self._say("all are up")
        sensors = threading.Thread(target=self._offer_readings, args=[first], daemon=True)
        sensors.start()
        self._sleep_until(first + 1)
        self._crash_in_a_round()
        self._sleep_until(first + 2.5)
        self._take_an_interface_down()
        sensors.join()
        self._destroy_in_a_round()
        self._check("the drone calls every hour since its first flight complete", self._fly() == 0)
        self._judge()

    def _try_erasing(self):
        """No mote's log comes round in five hours, so the adapter's erase is tried by itself."""
        with closing(open_flash(self._spare_flash)) as flash:
            flash.program(0, b"\x3c" * 3 * BLOCK_BYTES)
            flash.program(0, b"\x0f" * BLOCK_BYTES)
            flash.erase(1)
        expected = b"".join(byte * BLOCK_BYTES for byte in (b"\x0c", b"\xff", b"\x3c"))
        self._check("MTD programs and erases as NOR", self._spare_flash.read_bytes().startswith(expected))

    def _offer_readings(self, first_hour):
        rng = random.Random(2)
        for number in range(HOURS * READINGS_PER_HOUR):
            self._sleep_until(first_hour + number / READINGS_PER_HOUR)
            offer = Offer(self._hour(), rng.randrange(MOTES), rng.randbytes(64).hex())
            self.offers.append(offer)
            try:
                offer.reading = self._daemons.sensor(offer.mote).submit(bytes.fromhex(offer.payload))
            except (NoDaemon, NoReply) as error:
                offer.state = "no daemon" if isinstance(error, NoDaemon) else "no reply"
            except NotAccepted:
                offer.state = "refused"

    def _crash_in_a_round(self):
        victims = self._in_a_round(range(MOTES), CRASHED)
        in_round = self.figures["crashed_in_a_round"] = len(self._daemons.kill(victims))
        self._say(f"killed {victims}, {in_round} of them in mid-round")
        self._check("some daemons were killed in mid-round", in_round)
        survivor = min(self._daemons.running)
        second = attempt(*self._daemons.command(victims[0], flash_of=survivor))
        self._check("a second daemon on one MTD device is refused", "in use by another" in second.stderr)
        wrong = attempt(*self._daemons.command(victims[0], flash_of=victims[1]))
        self._check("another mote's MTD device is refused", "wrong key" in wrong.stderr)
        self._daemons.start(victims)
        self._say("they are up again")

    def _take_an_interface_down(self):
        mote = self._rng.randrange(MOTES)
        self._air.set_state(mote, "down")
        wait_until(lambda: f"wpan{mote} is down" in self._daemons.log(mote), "the daemon says it is down")
        payload = self._rng.randbytes(64)
        self._while_down = Offer(
            self._hour(), mote, payload.hex(), self._daemons.sensor(mote).submit(payload)
        )
        self.offers.append(self._while_down)
        self._sleep_until(self._hour() + 0.25)
        self._air.set_state(mote, "up")
        wait_until(lambda: "the radio is up again" in self._daemons.log(mote), "the daemon says it is up")
        self._say(f"wpan{mote} went down and came back, and its daemon said so")

    def _destroy_in_a_round(self):
        victims = CORNER + self._rng.sample(sorted(set(range(MOTES)) - set(CORNER)), DESTROYED - len(CORNER))
        wait_until(lambda: not self._daemons.in_round(victims), "a round is over")
        self._ask_fates()
        self._in_a_round(victims, DESTROYED // 2)
        self._destroyed_hour = self._hour()
        in_round = self.figures["destroyed_in_a_round"] = len(self._daemons.kill(victims))
        self._say(f"killed {DESTROYED} for good, {in_round} of them in mid-round")
        self._ask_fates()
        for offer in self.offers:  # a dead mote's last word to its sensor
            if offer.mote in victims and f"{offer.reading} sealed" in self._fates_on_disk(offer.mote):
                offer.state = "sealed"

    def _in_a_round(self, motes, count):
        """So many of these motes, once they are in a round."""
        found = []

        def are_enough():
            found[:] = self._daemons.in_round(motes)
            return len(found) >= count

        wait_until(are_enough, "a round is under way")
        return self._rng.sample(found, count)

    def _ask_fates(self):
        for offer in self.offers:
            if offer.state == "pending" and offer.mote in self._daemons.running:
                offer.state = self._daemons.sensor(offer.mote).fate(offer.reading)

    def _fates_on_disk(self, mote):
        path = WORK / "motes" / str(mote) / "fates.txt"
        return path.read_text().rstrip().splitlines() if path.exists() else []

    def _fly(self):
        """The drone's reach moves by a row at a time, up the grid and round again, until it lands."""
        air = self._air
        began_s = time.monotonic()
        wait_s = (SIDE - DRONE_ROWS + 1) * DRONE_ROW_REAL_S
        options = "--radio", f"wpan:wpan{air.drone}", "--wait", wait_s, "--out", WORK / "drone"
        drone = start(WORK / "logs" / "drone.log", "fly", self._survey, *options)
        in_reach = set()
        while drone.poll() is None:
            row = int((time.monotonic() - began_s) / DRONE_ROW_REAL_S)
            wanted = {mote for mote in range(MOTES) if (mote // SIDE - row) % SIDE < DRONE_ROWS}
            for mote in wanted ^ in_reach:
                (air.link if mote in wanted else air.unlink)(air.drone, mote)
            in_reach = wanted
            time.sleep(1)
        for mote in in_reach:
            air.unlink(air.drone, mote)
        self._say(f"the drone has exited {drone.returncode}:\n" + (WORK / "logs" / "drone.log").read_text())
        call("export", WORK / "drone" / "archive.sqlite", "--out", WORK / "export", exits=(0, 1))
        return drone.returncode

    def _judge(self):
        rows = read_table(WORK / "export" / "readings.csv")
        returned = {(row["reading"], int(row["mote"]), row["payload"]) for row in rows if row["payload"]}
        sealed = [offer for offer in self.offers if offer.state == "sealed"]
        recovered = [offer for offer in sealed if (offer.reading, offer.mote, offer.payload) in returned]
        accepted = [offer for offer in self.offers if offer.reading]
        owed = [offer for offer in accepted if offer.hour <= self._destroyed_hour - OWED_AFTER_HOURS]
        wrong = {row[1:] for row in returned} - {(offer.mote, offer.payload) for offer in self.offers}
        frames, dropped = self._air.frames()
        self.figures |= {
            "offered": len(self.offers),
            "accepted": len(accepted),
            "sealed": len(sealed),
            "sealed_of_dead_sources": sum(offer.mote not in self._daemons.running for offer in sealed),
            "sealed_and_recovered": len(recovered),
            "returned": len(returned),
            "wrong": len(wrong),
            "frames_in": frames,
            "frames_dropped": dropped,
            "real_s": round(time.monotonic() - self._began_s),
        }
        self._check("every sealed reading is recovered", recovered == sealed)
        self._check("no value is wrong", not wrong)
        self._check("99% sealed in time", sum(offer in sealed for offer in owed) >= 0.99 * len(owed) > 0)
        self._check("the reading taken with its interface down sealed", self._while_down.state == "sealed")
        lost = [offer for offer in self.offers if offer.state in ("unknown", "refused", "expired")]
        self._check("no reading was refused, forgotten or expired", not lost)
        self._check("a fifth of the frames were lost", abs(dropped / frames - 1 / ONE_LOST_IN) < 0.02)
        self._check(
            "no daemon died unasked", all(one.poll() is None for one in self._daemons.running.values())
        )
        self._say("emulated: " + ", ".join(f"{name} {value}" for name, value in self.figures.items()))

    def _check(self, claim, holds):
        self._say(f"{'ok' if holds else 'FAILED'}: {claim}")
        if not holds:
            self.failed.append(claim)

    def _hour(self):
        return (time.time() - self._start_unix_s) * self._speed / 3_600

    def _sleep_until(self, hour):
        time.sleep(max(hour - self._hour(), 0) * 3_600 / self._speed)

    def _say(self, text):
        print(f"{time.monotonic() - self._began_s:5.0f} s, hour {self._hour():5.2f}: {text}", flush=True)


def main(out, speed):
    trial = Trial(float(speed))
    try:
        trial.play()
        (out / "result.json").write_text(json.dumps(trial.figures | {"failed": trial.failed}, indent=2))
    finally:
        write_table(out / "ledger.csv", "hour,mote,payload,reading,state", map(astuple, trial.offers))
        for name in "logs", "drone", "export":
            if (WORK / name).exists():
                shutil.copytree(WORK / name, out / name, copy_function=shutil.copyfile)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
