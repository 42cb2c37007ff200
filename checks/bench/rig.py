"""A bench of daemons on a grid, with its sensors, its operator and its drone. It writes all into a record."""

import json
import math
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import tomllib
from contextlib import ExitStack, closing, suppress

from checks.bench.air import DRONE, Air
from checks.bench.record import SPOILS_FLASH, BenchRecord, Fault, Flight, Offer, Probe
from checks.daemons import Daemons
from checks.program import PATIENCE_S, PROGRAM, call, read_as_of, read_table, read_verdicts
from checks.record import NEVER
from frostline.device.sensor import NoDaemon, NoReply, NotAccepted, Sensor

COLUMNS = 6
MOTES = 30
QUORUM = 14
HOLDERS = 12
HOURLY = 60  # k, all of which is offered
WINDOW = 4
SPEED = 120
_BLOCK_BYTES = 4096
_HEADER = struct.Struct(">12xBI")  # a block's stream, and its number in that (docs/formats.md)
WITH_A_WRONG_CLOCK = """
import runpy, sys, time
true_time, lead_s = time.time, float(sys.argv.pop(1))
time.time = lambda: true_time() + lead_s
runpy.run_module("frostline", run_name="__main__")
"""
_REPLY_WITHIN_S = 2  # real, like all times in seconds here
_ASK_EVERY_S = 1
_DRONE_WAIT_S = 3
_ROUND_FRAMES = 60, 240  # within a second; no fewer show a round, and one takes several times as many


class GridDaemons(Daemons):
    """The daemons of the motes whose folders are in `folder`, on `air`."""

    def __init__(self, folder, air):
        super().__init__(
            folder, folder, lambda mote: (PROGRAM, "mote", folder / str(mote), "--radio", air.radio(mote))
        )

    def sensor(self, mote):
        return Sensor(self.folders / str(mote), _REPLY_WITHIN_S)

    def kill(self, motes):
        """The file of fates goes too, so that whatever a sensor is told later comes from the flash."""
        super().kill(motes)
        for mote in motes:
            (self.folders / str(mote) / "fates.txt").unlink(missing_ok=True)


class Rig(ExitStack):
    """`spares` maps each mote that will be added to the one beside which it stands."""

    def __init__(self, folder, seed, spares=None):
        super().__init__()
        self.record = BenchRecord(QUORUM, WINDOW)
        self.rng = random.Random(seed)
        self.folder = folder
        self.survey = folder / "survey" / "survey.toml"
        self._places = {mote: divmod(mote, COLUMNS) for mote in range(MOTES)}
        self._places |= {spare: self._places[beside] for spare, beside in (spares or {}).items()}
        self._paused = set()
        self._copies = []  # (hour, the motes that count, their flash)
        self._is_over = threading.Event()
        settings = "--quorum", QUORUM, "--holders", HOLDERS, "--window-hours", WINDOW, "--speed", SPEED
        call("survey", "new", self.survey.parent, "--motes", MOTES, "--readings-per-hour", HOURLY, *settings)
        call("provision", self.survey, "--out", folder / "motes")
        self._start_s = tomllib.loads(self.survey.read_text())["start_unix_s"]
        links = {mote: self._neighbours(mote) for mote in self._places}
        self.air = self.enter_context(closing(Air(links, seed)))
        self.daemons = self.enter_context(closing(GridDaemons(folder / "motes", self.air)))
        self.callback(self._is_over.set)

    def _neighbours(self, mote):
        near = (other for other, place in self._places.items() if math.dist(place, self._places[mote]) < 2)
        return [other for other in near if other != mote]

    # Time

    @property
    def hour(self):
        return self._hour_of(time.time())

    def _hour_of(self, unix_s):
        return (unix_s - self._start_s) * SPEED / 3600

    def wait(self, hours):
        time.sleep(max(hours, 0) * 3600 / SPEED)

    def wait_for_a_round(self):
        """Returns at some point of the next round, as the traffic shows it, or after an hour and a half."""
        wanted, latest, counts = self.rng.randint(*_ROUND_FRAMES), self.hour + 1.5, [self.air.frames]
        while counts[-1] - counts[-100:][0] < wanted and self.hour < latest:
            time.sleep(0.01)
            counts.append(self.air.frames)

    # Sensors

    def begin(self):
        """No mote is current until a window after the drone first met it, so the season begins only then."""
        self.daemons.start(range(MOTES))
        first = self.fly_aside("first-flight", self.folder / "drone", "--trust-clock")
        self.wait(int(first.until) + 1 + WINDOW - self.hour)
        self.began = self.hour
        for work in self._offer_readings, self._follow_fates:
            threading.Thread(target=work, daemon=True).start()

    def _offer_readings(self):
        rng = random.Random(self.rng.random())
        while not self._is_over.wait(3600 / SPEED / HOURLY):
            mote = rng.choice([mote for mote in self._places if (self.daemons.folders / str(mote)).is_dir()])
            offer = Offer(self.hour, mote, rng.randbytes(64).hex())
            self.record.offers.append(offer)
            threading.Thread(target=self._submit, args=(offer,), daemon=True).start()

    def _submit(self, offer):
        try:
            offer.reading = self.daemons.sensor(offer.mote).submit(bytes.fromhex(offer.payload))
            outcome = "accepted"
        except NoReply:
            return
        except NotAccepted as refusal:
            outcome = "no daemon" if isinstance(refusal, NoDaemon) else "refused"
        offer.answered_at, offer.outcome = self.hour, outcome

    def _follow_fates(self):
        """A settled reading is asked for too, now and then, until its mote may have forgotten it."""
        rng = random.Random(0)
        while not self._is_over.wait(_ASK_EVERY_S):
            for offer in self.record.accepted:
                is_settled = offer.fates and offer.fates[-1][2] != "pending"
                is_asked = not is_settled or (self.hour < offer.at + WINDOW and rng.random() < 0.1)
                if is_asked and offer.mote not in self._paused:
                    self._ask_fate(offer)

    def _ask_fate(self, offer):
        asked = self.hour
        with suppress(NoDaemon, NoReply):
            fate = self.daemons.sensor(offer.mote).fate(offer.reading)
            if not offer.fates or offer.fates[-1][2] != fate:
                offer.fates.append((asked, self.hour, fate))

    # Faults

    def _note(self, kind, motes, **keys):
        self.record.faults += [Fault(self.hour, mote, kind, **keys) for mote in motes]

    def _note_end(self, kinds, motes):
        for fault in self.record.faults:
            if fault.mote in motes and fault.kind in kinds and fault.until == NEVER:
                fault.until = self.hour

    def kill(self, *motes):
        self._note("kill", motes)
        self.daemons.kill(motes)

    def start(self, *motes):
        self.daemons.start(motes)
        self._note_end({"kill", "added", *SPOILS_FLASH}, motes)

    def pause(self, *motes):
        self._note("pause", motes)
        self._paused.update(motes)
        self.daemons.signal(motes, signal.SIGSTOP)

    def resume(self, *motes):
        self.daemons.signal(motes, signal.SIGCONT)
        self._paused.difference_update(motes)
        self._note_end({"pause"}, motes)

    def cut_off(self, *motes):
        self._note("cut", motes)
        self.air.cut(motes, True)

    def heal(self, *motes):
        self.air.cut(motes, False)
        self._note_end({"cut"}, motes)

    def flash(self, mote):
        return self.daemons.folders / str(mote) / "flash"

    def back_up(self, motes):
        """The hour, and their flashes as of one instant."""
        hour = self.hour
        awake = [mote for mote in motes if mote in self.daemons.running and mote not in self._paused]
        self.daemons.signal(awake, signal.SIGSTOP)
        images = {mote: self.flash(mote).read_bytes() for mote in motes}
        self.daemons.signal(awake, signal.SIGCONT)
        return hour, images

    def wipe(self, *motes):
        """These and the next are for motes that were killed."""
        self._note("wipe", motes)
        for mote in motes:
            self.flash(mote).unlink()

    def roll_back(self, backup):
        hour, images = backup
        self._note("rollback", images, to=hour)
        for mote, image in images.items():
            self.flash(mote).write_bytes(image)

    def lose_block(self, mote, stream, place):
        """A block of its registers (0), pages (1) or readings (2) reads as erased. Place 0 is the oldest."""
        self._note("blocks", [mote])
        image = bytearray(self.flash(mote).read_bytes())
        headers = sorted((*_HEADER.unpack_from(image, at), at) for at in range(0, len(image), _BLOCK_BYTES))
        start = [at for its_stream, _, at in headers if its_stream == stream][place]
        image[start : start + _BLOCK_BYTES] = b"\xff" * _BLOCK_BYTES
        self.flash(mote).write_bytes(image)

    def add(self, *motes):
        self._note("added", motes)
        call("provision", self.survey, "--add", len(motes), "--out", self.daemons.folders)
        self.start(*motes)

    # The drone

    def fly(self, *options, upset=None, clock_off=0):
        """`upset` is given the drone's process, some way into the flight."""
        name = f"flight-{len(self.record.flights)}"
        flight = self._fly(name, self.air, self.folder / "drone", options, upset, clock_off)
        self.record.flights.append(flight)
        return flight

    def fly_aside(self, name, out, *options, survey=None):
        """With no place among the season's flights."""
        return self._fly(name, self.air, out, options, survey=survey)

    def _fly(self, name, air, out, options=(), upset=None, clock_off=0, survey=None):
        at, due = self.hour, air.requests + self.rng.randint(10, 120)
        words = (
            "fly",
            survey or self.survey,
            "--radio",
            air.radio(DRONE),
            "--out",
            out,
            "--wait",
            _DRONE_WAIT_S,
        )
        wrongly = sys.executable, "-c", WITH_A_WRONG_CLOCK, clock_off * 3600 / SPEED
        command = list(map(str, (*(wrongly if clock_off else [PROGRAM]), *words, "--json", *options)))
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as drone:
            while upset and air.requests < due and drone.poll() is None:
                time.sleep(0.002)
            if upset:
                upset(drone)
            told, complaints = drone.communicate(timeout=PATIENCE_S)
        if drone.returncode not in (0, 1, -signal.SIGKILL) or "Traceback" in complaints:
            raise RuntimeError(f"{name} exited {drone.returncode}: {complaints[-600:]}")
        facts = json.loads(told or "{}")
        visits = read_table(out / "visits.csv") if facts else []
        states = {int(row["mote"]): row["state"] for row in visits if int(row["flight"]) == facts["flight"]}
        until, exports = self.hour, self.folder / "exports" / name
        call("export", out / "archive.sqlite", "--out", exports)
        readings = {row["reading"]: row for row in read_table(exports / "readings.csv")}
        verdicts = dict(read_verdicts(exports))
        return Flight(
            name,
            at,
            until,
            facts,
            states,
            readings,
            verdicts,
            read_as_of(exports),
            drone.returncode,
            clock_off,
        )

    def keep_for_probes(self, counting):
        """Quorums of these motes will be decoded from their flashes as they are now."""
        self._copies.append(self.back_up(sorted(counting)))

    def finish(self):
        """Stop the bench, and make the probes."""
        record = self.record
        record.ended = self.hour
        self._is_over.set()
        for mote, daemon in self.daemons.running.items():
            record.troubles += [f"mote {mote} exited by itself"] * (daemon.poll() is not None)
        self.daemons.close()
        metered = self.air.stop()
        for mote in self._places:
            record.sent[mote] = list(map(self._hour_of, metered.sent[mote]))
            record.replies[mote] = list(map(self._hour_of, metered.replies[mote]))
            record.flash_bytes[mote] = self.flash(mote).stat().st_size
            if "Traceback" in self.daemons.log(mote):
                record.troubles.append(f"mote {mote} logged a traceback")
        record.longest_frame, record.lag_s = metered.longest, metered.lag_s * SPEED
        record.replayed = metered.replayed
        for number, (hour, images) in enumerate(self._copies):
            self._probe(self.folder / f"copies-{number}", hour, images)
        return record

    def _probe(self, folder, hour, images):
        """The copies hear nobody but the drone, so they cannot repair."""
        for mote, image in images.items():
            (folder / str(mote)).mkdir(parents=True)
            shutil.copy(self.daemons.folders / str(mote) / "mote.toml", folder / str(mote))
            (folder / str(mote) / "flash").write_bytes(image)
        upset = {mote: len(self.record.hit(mote, hour - WINDOW, hour)) for mote in images}
        orders = {
            "strip": sorted(images, key=lambda mote: self._places[mote][1]),
            "most-upset": sorted(images, key=lambda mote: -upset[mote]),
            "random": self.rng.sample(sorted(images), len(images)),
        }
        with closing(Air(dict.fromkeys(images, ()), 0)) as air, closing(GridDaemons(folder, air)) as daemons:
            daemons.start(list(images))
            for way, order in orders.items():
                air.let_the_drone_reach(order[:QUORUM])
                (folder / way).mkdir()  # with a copy of the survey's file, which has no archive yet
                survey = shutil.copy(self.survey, folder / way)
                flight = self._fly(f"{folder.name}-{way}", air, folder / way, survey=survey)
                self.record.probes.append(Probe(hour, order[:QUORUM], flight))
