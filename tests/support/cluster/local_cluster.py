"""Real hosts and a real observer on loopback, and the means to mistreat them."""

import os
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar

from frostline.mote.mote import Mote
from frostline.record.events import Event
from frostline.record.log import read_events
from frostline.sim.scenario.resolve import load_scenario
from frostline.testbed.cluster import patient_mote
from frostline.testbed.cluster.config import make_secret, read_secret
from frostline.testbed.cluster.events import Incarnation, ObserverEvent, Polled, incarnations_in
from frostline.testbed.cluster.merge import Merge
from frostline.testbed.cluster.observer import LOG_NAME
from tests.support.process_rig import GIVE_UP_S, wait_until
from tests.support.stub_motes import write_toy

OBSERVER = -1  # in place of a host's index

_Kind = TypeVar("_Kind", bound=Event)


class LocalCluster(ExitStack):
    """Tests wait for what the observer's log says, never for a time."""

    def __init__(self, folder: Path, hosts: int, hour_seconds: float, mote: type, **changes: Any) -> None:
        super().__init__()
        self.folder = folder
        self.log_path = folder / "observer" / LOG_NAME
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.ports = _free_ports(hosts)
        write_toy(folder, **{"hours": 1_000} | changes)
        make_secret(folder / "toy.key")
        (folder / "hosts.txt").write_text("".join(f"localhost:{port}\n" for port in self.ports))
        self._options = [folder / "toy.toml", "--hosts", folder / "hosts.txt", "--key", folder / "toy.key"]
        self._options += [f"--start={time.time() + 5}", f"--hour-seconds={hour_seconds}"]
        stub = f"import {patient_mote.__name__} as m, {mote.__module__} as t"
        self._use_mote = "pass" if mote is Mote else f"{stub}; m.patient_mote = t.{mote.__name__}"

    def launch(self, index: int, prelude: str = "pass") -> None:
        words = ["host", f"--index={index}", "--out", self.folder / "hosts"]
        if index == OBSERVER:
            words = ["observe", "--out", self.log_path.parent]
        code = f"{self._use_mote}; {prelude}; import frostline.__main__"
        process = subprocess.Popen([sys.executable, "-c", code, *words, *self._options])
        self.running[index] = self.enter_context(process)
        self.callback(process.kill)

    def start(self, *indices: int) -> None:
        """Returns when the observer knows of each host's new incarnation."""
        before = {host: len(self.incarnations(host)) for host in indices if host != OBSERVER}
        for index in indices:
            self.launch(index)
        wait_until(lambda: all(len(self.incarnations(host)) > before[host] for host in before))

    def start_unobserved(self, *hosts: int) -> None:
        """Returns when each has booted its motes, so that a flight which is already due finds them."""
        for host in hosts:
            self.launch(host)
        folders = [self.folder / f"hosts/host-{host}" for host in hosts]
        wait_until(lambda: all(map(_has_polled, folders)))

    def observe_until_power_cut(self, function: str, call: int) -> None:
        """Run the observer until it is about to call this function for that time."""
        self.launch(
            OBSERVER, f"import tests.support.cluster.power_cut as cut; cut.before({function!r}, {call})"
        )
        assert self.running[OBSERVER].wait(GIVE_UP_S) == -9

    def kill(self, *indices: int) -> None:
        for index in indices:
            self.running[index].kill()
            self.running[index].wait()

    def logged(self, kind: Any = ObserverEvent) -> list[Any]:
        log = read_events(self.log_path, ObserverEvent)[0] if self.log_path.exists() else []
        return [event for event in log if isinstance(event, kind)]

    def incarnations(self, host: int) -> list[Incarnation]:
        return [one for one in incarnations_in(self.logged()) if one.host == host]

    def events(self, host: int, kind: type[_Kind]) -> list[_Kind]:
        return [event for one in self.incarnations(host) for event in one.of_kind(kind)]

    def last_poll_s(self, host: int) -> float:
        return max((poll.at_s for poll in self.events(host, Polled)), default=0.0)

    def wait_for_hours(self, hours: float, *hosts: int) -> None:
        """Until they have all got that much further than the furthest of them is."""
        goal_s = max(map(self.last_poll_s, hosts)) + 3_600 * hours
        wait_until(lambda: min(map(self.last_poll_s, hosts)) >= goal_s)

    def merge(self, source: str = "observer", out: str = "run") -> Merge:
        resolved = load_scenario(self.folder / "toy.toml")
        merged = Merge(
            resolved, read_secret(self.folder / "toy.key"), [self.folder / source], stopped_early=True
        )
        merged.write(self.folder / out)
        return merged


def _has_polled(host: Path) -> bool:
    return any(b'"Polled"' in path.read_bytes() for path in host.glob("outbox-*.jsonl"))


def _free_ports(count: int) -> list[int]:
    """Below those that the system hands out, so that none is taken while its host is down."""
    ports: list[int] = []
    for port in range(10_000 + os.getpid() % 2_000 * 10, 32_000):
        with (
            suppress(OSError),
            socket.create_server(("", port)),
            socket.socket(type=socket.SOCK_DGRAM) as link,
        ):
            link.bind(("", port))
            ports.append(port)
        if len(ports) == count:
            break
    return ports
