"""A season on four hosts, which are killed, paused and robbed of their disks."""

import contextlib
import math
import random
import shutil
import signal
import socket
import time
from datetime import UTC, datetime

from checks.program import PATIENCE_S, call, family, mote_processes, signal_all, start
from checks.record import Fault, read_run
from checks.seasons.small import fly_with_interruptions, small_plan, traffic

HOST_HOUR_S = 20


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
    plan = small_plan("wedge", 50, 9, is_scripted=False)
    plan.offers = traffic(plan, plan.hourly, "hosts")
    plan.look(1.4, 1.9, 3.6, 4.9, 6.1, 7.5)
    plan.roll_call(8.8)
    scenario = plan.write(folder)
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

    running = [boot(index) for index in range(4)] + [observe()]
    faults = []
    try:
        for at, until, kind, index in ((1.6, 2.2, "crash", 3), (3.2, 4, "freeze", 1), (5.2, 5.6, "wipe", 0)):
            wait_until(at - 0.1)
            processes = family(running[index].pid)
            faults += [(mote, Fault(at, until, kind)) for mote in mote_processes(running[index].pid)]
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
    record = read_run(folder / "run", plan)
    for mote, fault in faults:
        record.faults[mote].append(fault)
    record.troubles += [f"host {index} exited {code}" for index, code in enumerate(exits) if code]
    return fly_with_interruptions(record)
