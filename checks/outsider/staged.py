"""Seasons that are written down beforehand and played by `frostline run` or `frostline host`."""

import contextlib
import math
import random
import shutil
import signal
import socket
import time
from datetime import UTC, datetime

from basins import lay_out, traffic, write_scenario
from drone import Drone
from program import PATIENCE_S, call, family, mote_processes, signal_all, start
from record import Fault, read_run

HOST_HOUR_S = 20


def fault(at, kind, motes, **keys):
    return {"at": at, "kind": kind, "motes": list(motes), **keys}


def hold_to_plan(run, offers, faults):
    """Reads the run, and holds it against what was asked for."""
    record = read_run(run)
    if sorted((mote, payload) for _, mote, payload in offers) != sorted(
        (o.mote, o.payload) for o in record.offers
    ):
        record.troubles.append(
            f"the ledger's {len(record.offers)} rows are not the {len(offers)} offers made"
        )
    for asked in faults:
        if not set(asked["motes"]) <= record.hit({asked["kind"], "destroy"}, asked["at"], asked["at"] + 0.1):
            record.troubles.append(f"the {asked['kind']} at {asked['at']} is not in faults.csv")
    return record


def gather(run, offers, faults):
    """Also flies over the run, with interruptions."""
    record, drone = hold_to_plan(run, offers, faults), Drone(run)
    for flight in record.flights:
        drone.interrupt("--flight", flight.number)
        drone.interrupt("--flight", flight.number, "--route", "lawnmower")
        drone.fly("--flight", flight.number, "--loss", 0.3)
    record.archives = drone.archives
    record.troubles += drone.troubles()
    return record


def play(folder, motes, hourly, hours, faults, looks, roll_calls):
    flights = [{"at": at, "motes": list(range(motes))} for at in looks] + [{"at": at} for at in roll_calls]
    offers = traffic(motes, hourly, hours, folder.name)
    call("run", write_scenario(folder, hourly, hours, faults, flights, offers), "--out", folder / "run")
    return gather(folder / "run", offers, faults)


def slide(folder):
    """A ring round a lake meets every kind of fault, then loses 40% just before a flight."""
    places, dice = lay_out(folder, "ring"), random.Random(1)
    motes = len(places)
    by_distance = sorted(range(motes), key=lambda mote: math.dist(places[mote], places[0]))
    buried = by_distance[: motes // 4] + dice.sample(by_distance[motes // 4 : -1], motes * 15 // 100)
    others, lone = dice.sample(by_distance[:-25], 60), by_distance[-1]
    faults = [
        fault(0.7, "echo", range(0, motes, 2), until=7, chance=0.2, delay=1.5),
        *(fault(1 + n / 4, "crash", others[3 * n : 3 * n + 3], until=1.2 + n / 4) for n in range(8)),
        fault(2.2, "wipe", [lone], until=2.3),
        fault(3.3, "freeze", others[24:36], until=4.4),
        fault(3.6, "wipe", others[36:42], until=3.8),
        fault(4.1, "rollback", others[42:50], until=4.3, to=1.2),
        fault(4.5, "corrupt", others[50:55], bits=40),
        fault(4.7, "skew", others[55:58], hours=60),
        fault(4.8, "skew", others[58:], hours=-3),
        fault(5.0, "loss", by_distance[:40], until=6, loss=0.3),
        fault(7.4, "destroy", buried),
    ]
    record = play(folder, motes, 46, 16, faults, [2.1, 3.5, 3.82, 4.32, 5.4, 7.3, 7.43, 11], [9.1, 15.9])
    record.lone = [lone]
    return record


def neck(folder):
    """Two lobes. The far end is cut off, rolled back while alone, written off, and comes back."""
    motes = len(lay_out(folder, "dumbbell"))
    far, half = range(motes - 40, motes), range(motes // 2)
    faults = [
        fault(2.3, "partition", far, until=5.6),
        fault(4.2, "rollback", far[10:], until=4.4, to=0.9),
        fault(6.2, "freeze", range(20), until=7.4),
        fault(7.9, "partition", half, until=9.3),
        fault(8.4, "wipe", half[-15:], until=8.5),
        fault(9.0, "crash", half, until=9.35),
    ]
    return play(folder, motes, 60, 16, faults, [2.2, 4.1, 4.45, 5.5, 7.45, 8.6, 9.4, 12], [6.9, 10.5, 15.9])


def free_port():
    """Free for TCP and UDP, and below the ports that the system hands to motes."""
    while True:
        address = ("127.0.0.1", random.randrange(20000, 32000))
        with (
            socket.socket() as tcp,
            socket.socket(type=socket.SOCK_DGRAM) as udp,
            contextlib.suppress(OSError),
        ):
            tcp.bind(address)
            udp.bind(address)
            return address[1]


def hosts(folder):
    """Four hosts: one is killed, one paused, and one returns with an empty disk. The observer dies too."""
    motes, hours = len(lay_out(folder, "wedge")), 9
    offers = traffic(motes, 50, hours, "hosts")
    flights = [{"at": at, "motes": list(range(motes))} for at in (1.4, 1.9, 3.6, 4.9, 6.1, 7.5)] + [
        {"at": 8.8}
    ]
    scenario = write_scenario(folder, 50, hours, flights=flights, offers=offers)
    (folder / "hosts.txt").write_text("".join(f"127.0.0.1:{free_port()}\n" for _ in range(4)))
    call("key", folder / "survey.key")
    begins = math.ceil(time.time()) + 15
    shared = ["--hosts", folder / "hosts.txt", "--key", folder / "survey.key", "--hour-seconds", HOST_HOUR_S]
    shared += ["--start", datetime.fromtimestamp(begins, UTC).isoformat()]

    def boot(index):
        out = folder / f"host{index}"
        return start(out.with_suffix(".log"), "host", scenario, *shared, "--index", index, "--out", out)

    def observe():
        return start(folder / "observer.log", "observe", scenario, *shared, "--out", folder / "observer")

    def wait_until(hour):
        time.sleep(max(0, begins + hour * HOST_HOUR_S - time.time()))

    running, faults = [boot(index) for index in range(4)] + [observe()], []
    try:
        for at, until, kind, index in ((1.6, 2.2, "crash", 3), (3.2, 4, "freeze", 1), (5.2, 5.6, "wipe", 0)):
            wait_until(at - 0.1)
            struck, processes = mote_processes(running[index].pid), family(running[index].pid)
            faults += [Fault(at, until, kind, mote) for mote in struck]
            if kind == "crash":  # so that a host dies with events that the observer has yet to fetch
                running[-1].kill()
            wait_until(at)
            signal_all(processes, signal.SIGSTOP if kind == "freeze" else signal.SIGKILL)
            if kind == "crash":
                running[-1].wait()
                running[-1] = observe()
            wait_until(until)
            if kind == "freeze":
                signal_all(processes, signal.SIGCONT)
                continue
            running[index].wait()
            if kind == "wipe":
                shutil.rmtree(folder / f"host{index}")
            running[index] = boot(index)
        exits = [process.wait(PATIENCE_S) for process in running]
    finally:
        for process in running:
            if process.poll() is None:
                signal_all(family(process.pid), signal.SIGKILL)
    call("merge", scenario, folder / "observer", "--key", folder / "survey.key", "--out", folder / "run")
    record = gather(folder / "run", offers, [])
    record.faults += faults
    record.troubles += [f"host {index} exited {code}" for index, code in enumerate(exits) if code]
    if len(record.flights) != len(flights):
        record.troubles.append(f"{len(record.flights)} of {len(flights)} flights were flown")
    return record
