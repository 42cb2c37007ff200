"""Seasons on a live mesh: documented faults, and signals and disk swaps that the mesh is not told of."""

import contextlib
import signal
import time

from basins import lay_out, traffic, write_scenario
from clients import Clients
from drone import Drone
from program import call, family, mote_processes, read_table, signal_all
from record import Fault, read_run

from frostline.testbed.live import LiveMesh

STALL_S = 180
REBOOT_S = 60


class ResolvedScenario:
    def __init__(self, folder, shape, hourly, hours, hour_seconds, load=1, window=48):
        self.run, self.motes, self.hours = folder / "run", len(lay_out(folder, shape)), hours
        self.mesh, self.drone, self.faults, self.killed = LiveMesh(self.run), Drone(self.run), [], []
        call(
            "up",
            self.run,
            "--scenario",
            write_scenario(folder, hourly, hours, window=window),
            "--hour-seconds",
            hour_seconds,
        )
        self.clients = Clients(self.mesh, traffic(self.motes, hourly * load, hours, folder.name))

    @contextlib.contextmanager
    def playing(self):
        try:
            yield self
            self.until(self.hours)
            self.drone.fly("--roll-call")
        finally:
            self.clients.stop(self.run.parent / "clients.jsonl")
            call("down", self.run)

    def until(self, hour):
        moved, last = time.monotonic(), -1
        while (status := self.mesh.status()).hour < hour:
            if status.hour > last:
                moved, last = time.monotonic(), status.hour
            if not status.running or time.monotonic() > moved + STALL_S:
                raise RuntimeError(f"the mesh stopped or stalled unasked: {status}")
            time.sleep(0.05)

    def inject(self, at, kind, motes, *options):
        self.until(at)
        call("fault", self.run, kind, "--motes", ",".join(map(str, motes)), *options)

    def fly(self, at, *options, interruptions=1):
        self.until(at)
        for _ in range(interruptions):
            self.drone.interrupt(*options)
        self.drone.fly(*options)

    def keeper(self):
        return self.mesh.status().process

    def flash(self, mote):
        return self.run / "flash" / f"{mote}.bin"

    def kill(self, at, motes, kind="crash", disks=None):
        """SIGKILL. `disks` gives what a mote's flash file holds at its next boot; None removes the file."""
        self.until(at)
        processes, since = mote_processes(self.keeper()), self.mesh.status().hour
        victims = [processes[mote] for mote in motes]
        signal_all(victims, signal.SIGSTOP)
        for mote, content in (disks or {}).items():
            self.flash(mote).unlink()
            if content is not None:
                self.flash(mote).write_bytes(content)
        signal_all(victims, signal.SIGKILL)
        self.killed += [(mote, since) for mote in motes]
        self.faults += [Fault(since, self.mesh.status().hour + 1e-6, kind, mote) for mote in motes]
        deadline = time.monotonic() + REBOOT_S
        while dead := set(motes) - self._booted(victims):
            if time.monotonic() > deadline or not self.mesh.status().running:
                raise RuntimeError(f"killed motes {sorted(dead)} did not boot again: {self.mesh.status()}")
            time.sleep(0.02)

    def _booted(self, victims):
        return {mote for mote, process in mote_processes(self.keeper()).items() if process not in victims}

    def pause(self, processes, seconds):
        signal_all(processes, signal.SIGSTOP)
        time.sleep(seconds)
        signal_all(processes, signal.SIGCONT)

    def pause_motes(self, at, motes, seconds):
        self.until(at)
        processes, since = mote_processes(self.keeper()), self.mesh.status().hour
        self.pause([processes[mote] for mote in motes], seconds)
        self.faults += [Fault(since, self.mesh.status().hour, "freeze", mote) for mote in motes]

    def resume(self):
        deadline = time.monotonic() + STALL_S
        while self.mesh.status().running and time.monotonic() < deadline:
            time.sleep(0.1)
        self.clients.poll(settled_too=True)
        call("up", self.run)
        self.clients.poll(settled_too=True)

    def record(self):
        record = read_run(self.run)
        self.clients.poll(settled_too=True)
        record.troubles += [
            *self.clients.troubles,
            *self.clients.compare(record.offers),
            *self.drone.troubles(),
        ]
        for mote, at in self.killed:
            if mote not in record.hit({"crash"}, at - 0.05, at + 0.5):
                record.troubles.append(f"the killing of mote {mote} at {at:.2f} is not in faults.csv")
        record.offers, record.archives = self.clients.offers, self.drone.archives
        record.faults += self.faults
        for visit in read_table(self.drone.out / "visits.csv"):
            for flight in record.flights:
                if (
                    flight.roll_call
                    and visit["state"] == "silent"
                    and abs(float(visit["at"]) - flight.at) < 1e-4
                ):
                    flight.missed.add(int(visit["mote"]))
        return record


def signals(folder):
    """Motes are killed, paused and given old or empty disks behind the keeper's back; then it dies too."""
    with ResolvedScenario(folder, "wedge", 46, 15, 6).playing() as season:
        season.kill(0.4, range(0, season.motes, 9))
        season.until(0.9)
        old = {mote: season.flash(mote).read_bytes() for mote in range(40, 70, 2)}
        call("snapshot", season.run)
        season.pause_motes(1.3, range(5, season.motes, 7), 3)
        season.fly(2.2, interruptions=3)
        season.kill(2.5, old, "rollback", old)
        season.fly(2.55, interruptions=0)
        season.kill(2.9, [3, 20, 21], "wipe", {3: b"\xff" * 262144, 20: b"\xff" * 262144, 21: None})
        season.fly(2.95, interruptions=0)
        season.inject(3.2, "partition", range(25), "--for", 1.2)
        season.inject(3.5, "rollback", range(5, 15), "--for", 0.1)
        season.fly(3.9)
        season.pause([season.keeper()], 3)
        season.inject(4.6, "freeze", range(80, 90), "--for", 0.8)
        season.fly(4.8, "--roll-call", interruptions=2)
        season.drone.interrupt(strike=lambda drone: season.pause([drone.pid], 3))
        season.fly(6.2, "--roll-call")
        season.until(7.4)
        processes = family(season.keeper())
        season.drone.interrupt("--roll-call", strike=lambda _: signal_all(processes, signal.SIGKILL))
        season.resume()
        season.fly(7.5)
        season.until(8.3)
        signal_all([season.keeper()], signal.SIGKILL)
        season.resume()
        season.fly(11)
    return season.record()


def flood(folder):
    """Six times the load that the survey is sized for, while motes die every 15 minutes and a relay once."""
    with ResolvedScenario(folder, "tarn", 30, 7, 6, load=6).playing() as season:
        for step in range(1, 24):
            season.kill(step / 4, [(step * 11 + n * 23) % season.motes for n in range(3)])
            if step % 6 == 0:
                season.fly(step / 4 + 0.05, interruptions=2)
        season.until(6.1)
        keeper = season.keeper()
        motes = set(mote_processes(keeper).values())
        relays = [p for p in family(keeper)[1:] if p not in motes and len(family(p)) == 1]
        signal_all(relays[:1], signal.SIGKILL)
        season.resume()
    record = season.record()
    record.untimed = "the load is above k"
    return record


def winter(folder):
    """Longer than the window: a blackout and a wipe are outlived, and a cut-off mote's readings expire."""
    with ResolvedScenario(folder, "tarn", 30, 55, 1).playing() as season:
        season.inject(0.2, "partition", [0, 1], "--for", 60)
        season.fly(1.6)
        season.inject(1.8, "wipe", [40], "--for", 0.1)
        season.until(2.5)
        signal_all(family(season.keeper()), signal.SIGKILL)
        season.resume()
        for at in (6, 30, 48.5, 51):
            season.fly(at)
    record = season.record()
    record.lone = [40]
    return record


def falling(folder):
    """The drone is killed as it hands out each roster, while the same motes leave, rejoin and roll back."""
    with ResolvedScenario(folder, "wedge", 40, 13, 6, window=5).playing() as season:
        east, fallen = range(season.motes - 47, season.motes), 0

        def fall(at, *options):
            season.until(at)
            roster = season.mesh.status().roster
            return season.drone.fall(lambda: season.mesh.status().roster != roster, *options)

        season.until(1.2)
        call("snapshot", season.run)
        season.inject(1.4, "freeze", east, "--for", 1.6)
        fallen += fall(1.8)
        season.fly(2.8, interruptions=0)
        season.inject(2.9, "partition", east, "--for", 1.4)
        fallen += fall(4.1)
        season.fly(4.15, interruptions=0)
        season.inject(5.2, "rollback", east, "--for", 0.1)
        season.inject(5.2, "skew", east, "--hours", -4)
        season.fly(5.4, interruptions=0)
        season.inject(6.6, "destroy", range(54))
        season.fly(6.7, "--roll-call", interruptions=0)
        fallen += fall(7.2, "--retire", "0-53")
        season.fly(7.3, interruptions=0)
        season.fly(10)
    record = season.record()
    record.rest = 1
    if not fallen:
        record.troubles.append(
            "every roll call had landed before it was killed, so the season shows too little"
        )
    return record
