"""Seasons on a live mesh: documented faults, and signals and disk swaps that the mesh is not told of."""

import contextlib
import dataclasses
import signal
import time

from checks.clients import Clients
from checks.drone import Drone
from checks.program import call, family, mote_processes, read_table, signal_all
from checks.record import MINUTE, Fault, read_run
from checks.seasons.small import small_plan, traffic
from frostline.testbed.live import LiveMesh

STALL_S = 180
REBOOT_S = 60


class LiveSeason:
    """A live mesh with its sensors and its drone, and the means to harm it."""

    def __init__(self, folder, plan, hour_seconds, load=1):
        self.plan = dataclasses.replace(plan, is_scripted=False, is_overloaded=load > 1)
        self.run = folder / "run"
        self.mesh = LiveMesh(self.run)
        self.drone = Drone(self.run)
        self.faults = []  # (mote, fault) of those that the mesh was not told of
        call("up", self.run, "--scenario", plan.write(folder), "--hour-seconds", hour_seconds)
        self.clients = Clients(self.mesh, traffic(plan, plan.hourly * load, folder.name))

    @contextlib.contextmanager
    def playing(self):
        try:
            yield self
            self.until(self.plan.hours)
            self.drone.fly("--roll-call")
        finally:
            self.clients.stop(self.run.parent / "clients.jsonl")
            call("down", self.run)

    def until(self, hour):
        last = -1
        while (status := self.mesh.status()).hour < hour:
            if status.hour > last:
                last = status.hour
                deadline = time.monotonic() + STALL_S
            if not status.running or time.monotonic() > deadline:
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

    def fall(self, at, *options):
        self.until(at)
        roster = self.mesh.status().roster
        return self.drone.fall(lambda: self.mesh.status().roster != roster, *options)

    def daemon(self):
        return self.mesh.status().process

    def flash(self, mote):
        return self.run / "flash" / f"{mote}.bin"

    def kill(self, at, motes, kind="crash", disks=None):
        """SIGKILL. `disks` gives what a mote's flash file holds at its next boot; None removes the file."""
        self.until(at)
        processes = mote_processes(self.daemon())
        since = self.mesh.status().hour
        victims = [processes[mote] for mote in motes]
        signal_all(victims, signal.SIGSTOP)
        for mote, content in (disks or {}).items():
            self.flash(mote).unlink()
            if content is not None:
                self.flash(mote).write_bytes(content)
        signal_all(victims, signal.SIGKILL)
        # The status has the hour at which a step began. What a mote took later in it goes with its disk too.
        until = self.mesh.status().hour + (MINUTE - 1e-6 if disks else 1e-6)
        self.faults += [(mote, Fault(since, until, kind)) for mote in motes]
        deadline = time.monotonic() + REBOOT_S
        while dead := set(motes) - self._booted(victims):
            if time.monotonic() > deadline or not self.mesh.status().running:
                raise RuntimeError(f"killed motes {sorted(dead)} did not boot again: {self.mesh.status()}")
            time.sleep(0.02)

    def _booted(self, victims):
        return {mote for mote, process in mote_processes(self.daemon()).items() if process not in victims}

    def pause(self, processes, seconds):
        signal_all(processes, signal.SIGSTOP)
        time.sleep(seconds)
        signal_all(processes, signal.SIGCONT)

    def pause_motes(self, at, motes, seconds):
        self.until(at)
        processes = mote_processes(self.daemon())
        since = self.mesh.status().hour
        self.pause([processes[mote] for mote in motes], seconds)
        self.faults += [(mote, Fault(since, self.mesh.status().hour, "freeze")) for mote in motes]

    def resume(self):
        deadline = time.monotonic() + STALL_S
        while self.mesh.status().running and time.monotonic() < deadline:
            time.sleep(0.1)
        self.clients.poll(settled_too=True)
        call("up", self.run)
        self.clients.poll(settled_too=True)

    def record(self):
        record = read_run(self.run, self.plan)
        self.clients.poll(settled_too=True)
        record.troubles += [*self.clients.troubles, *self.clients.compare(record.offers)]
        for mote, fault in self.faults:
            if fault.kind != "freeze" and not record.hit(mote, {"crash"}, fault.at - 0.05, fault.at + 0.5):
                record.troubles.append(f"the killing of mote {mote} at {fault.at:.2f} is not in faults.csv")
        for mote, fault in self.faults:
            record.faults[mote].append(fault)
        record.offers = self.clients.offers
        self.plan.offers = [(offer.at, offer.mote, offer.payload) for offer in record.offers]
        silent = [visit for visit in read_table(self.drone.out / "visits.csv") if visit["state"] == "silent"]
        for flight in (flight for flight in record.flights if flight.roll_call):
            flight.missed = {int(v["mote"]) for v in silent if abs(float(v["at"]) - flight.at) < 1e-4}
        return self.drone.add_to(record)


def signals(folder):
    """Motes are killed, paused and given old or empty disks behind the daemon's back; then it dies too."""
    with LiveSeason(folder, small_plan("wedge", 46, 15), 6).playing() as season:
        season.kill(0.4, season.plan.motes[::9])
        season.until(0.9)
        old = {mote: season.flash(mote).read_bytes() for mote in range(40, 70, 2)}
        call("snapshot", season.run)
        season.pause_motes(1.3, season.plan.motes[5::7], 3)
        season.fly(2.2, interruptions=3)
        season.kill(2.5, old, "rollback", old)
        season.fly(2.55, interruptions=0)
        season.kill(2.9, [3, 20, 21], "wipe", {3: b"\xff" * 262144, 20: b"\xff" * 262144, 21: None})
        season.fly(2.95, interruptions=0)
        season.inject(3.2, "partition", range(25), "--for", 1.2)
        season.inject(3.5, "rollback", range(5, 15), "--for", 0.1)
        season.fly(3.9)
        season.pause([season.daemon()], 3)
        season.inject(4.6, "freeze", range(80, 90), "--for", 0.8)
        season.fly(4.8, "--roll-call", interruptions=2)
        season.drone.interrupt(strike=lambda drone: season.pause([drone.pid], 3))
        season.fly(6.2, "--roll-call")
        season.until(7.4)
        processes = family(season.daemon())
        season.drone.interrupt("--roll-call", strike=lambda _: signal_all(processes, signal.SIGKILL))
        season.resume()
        season.fly(7.5)
        season.until(8.3)
        signal_all([season.daemon()], signal.SIGKILL)
        season.resume()
        season.fly(11)
    return season.record()


def asleep(folder):
    """On the board's radio, which sleeps: every fault under a full load, and then the loss of 40%."""
    plan = small_plan("tarn", 30, 12, radio="board", lone=[40], rest=1)
    with LiveSeason(folder, plan, 6).playing() as season:
        season.kill(0.9, plan.motes[::9])
        season.until(1.4)
        old = {mote: season.flash(mote).read_bytes() for mote in range(50, 66, 2)}
        season.inject(1.5, "freeze", plan.motes[5::12], "--for", 0.7)
        season.fly(2.4, interruptions=2)
        season.kill(2.6, [40], "wipe", {40: None})
        season.pause_motes(2.9, plan.motes[3::11], 2)
        season.kill(3.4, old, "rollback", old)
        season.fly(3.45, interruptions=0)
        season.inject(3.7, "partition", range(15), "--for", 1.2)
        season.fly(4.5)
        season.fly(6.4, "--roll-call")
        season.until(6.9)
        signal_all(family(season.daemon()), signal.SIGKILL)
        season.resume()
        season.fly(9.4)
        season.inject(9.6, "destroy", [*range(17), *range(50, 66, 2), 40, 67])
        season.fly(9.62, interruptions=0)
        season.fly(9.8, "--roll-call", interruptions=0)
    return season.record()


def flood(folder):
    """Six times the load that the survey is sized for, while motes die every 15 minutes and a relay once."""
    with LiveSeason(folder, small_plan("tarn", 30, 7), 6, load=6).playing() as season:
        for step in range(1, 24):
            season.kill(step / 4, [(step * 11 + n * 23) % len(season.plan.motes) for n in range(3)])
            if step % 6 == 0:
                season.fly(step / 4 + 0.05, interruptions=2)
        season.until(6.1)
        daemon = season.daemon()
        motes = set(mote_processes(daemon).values())
        relays = [p for p in family(daemon)[1:] if p not in motes and len(family(p)) == 1]
        signal_all(relays[:1], signal.SIGKILL)
        season.resume()
    return season.record()


def winter(folder):
    """Longer than the window: a blackout and a wipe are outlived, and a cut-off mote keeps its readings."""
    with LiveSeason(folder, small_plan("tarn", 30, 55, lone=[40]), 1).playing() as season:
        season.inject(0.2, "partition", [0, 1], "--for", 60)
        season.fly(1.6)
        season.inject(1.8, "wipe", [40], "--for", 0.1)
        season.until(2.5)
        signal_all(family(season.daemon()), signal.SIGKILL)
        season.resume()
        for at in (6, 30, 48.5, 51):
            season.fly(at)
    return season.record()


def falling(folder):
    """The drone is killed as it hands out each roster, while the same motes leave, rejoin and roll back."""
    with LiveSeason(folder, small_plan("wedge", 40, 13, window=5, rest=1), 6).playing() as season:
        east = season.plan.motes[-47:]
        season.until(1.2)
        call("snapshot", season.run)
        season.inject(1.4, "freeze", east, "--for", 1.6)
        fallen = season.fall(1.8)
        season.fly(2.8, interruptions=0)
        season.inject(2.9, "partition", east, "--for", 1.4)
        fallen |= season.fall(4.1)
        season.fly(4.15, interruptions=0)
        season.inject(5.2, "rollback", east, "--for", 0.1)
        season.inject(5.2, "skew", east, "--hours", -4)
        season.fly(5.4, interruptions=0)
        season.inject(6.6, "destroy", range(54))
        season.fly(6.7, "--roll-call", interruptions=0)
        fallen |= season.fall(7.2, "--retire", "0-53")
        season.fly(7.3, interruptions=0)
        season.fly(10)
    record = season.record()
    if not fallen:
        record.troubles.append("every roll call had landed before it was killed, which shows too little")
    return record
