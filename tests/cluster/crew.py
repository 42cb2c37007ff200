"""Several hosts on loopback, each a real `frostline host`, and the means to mistreat them."""

import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar

from frostline.testbed.cluster import journal
from frostline.testbed.cluster.merge import Merge
from frostline.testbed.cluster.terms import make_secret, read_secret
from frostline.testbed.scenario.resolve import load_scenario
from frostline.testbed.scenario.schema import write_scenario
from tests.testbed.puppets import wait_until
from tests.testbed.toys import scenario

_Kind = TypeVar("_Kind")
_WITH_MOTE = "import frostline.mote.mote as m, {0} as toys; m.Mote = toys.{1}; import frostline.__main__"


class Crew(ExitStack):
    """Tests wait for what the journals say, never for a time."""

    def __init__(self, folder: Path, hosts: int, hour_seconds: float, mote: type, **changes: Any) -> None:
        super().__init__()
        self.folder, self.running = folder, {}
        write_scenario(folder / "toy.toml", scenario(**changes))
        make_secret(folder / "toy.key")
        self.ports = _free_ports(hosts)
        (folder / "hosts.txt").write_text("".join(f"localhost:{port}\n" for port in self.ports))
        self.command = [
            *(sys.executable, "-c", _WITH_MOTE.format(mote.__module__, mote.__name__), "host"),
            *(folder / "toy.toml", "--hosts", folder / "hosts.txt", "--key", folder / "toy.key"),
            *(
                "--out",
                folder / "hosts",
                "--start",
                str(time.time() + 5),
                "--hour-seconds",
                str(hour_seconds),
            ),
        ]

    def hold_later_flights(self) -> Path:
        """Before `start`. They go as usual once the returned file exists."""
        gate = self.folder / "gate"
        self.command[2] = (
            f"import tests.cluster.gate as g; g.hold_later_flights({str(gate)!r}); {self.command[2]}"
        )
        return gate

    def start(self, *hosts: int) -> None:
        lives = {host: len(self.lives(host)) for host in hosts}
        for host in hosts:
            self.running[host] = self.enter_context(subprocess.Popen([*self.command, "--index", str(host)]))
            self.callback(self.running[host].kill)
        wait_until(lambda: all(len(self.lives(host)) > lives[host] for host in hosts))

    def kill(self, *hosts: int) -> None:
        for host in hosts:
            self.running[host].kill()
            self.running[host].wait()

    def signal(self, host: int, number: signal.Signals) -> None:
        os.kill(self.running[host].pid, number)

    def lives(self, host: int, keeper: int | None = None) -> list[journal.Life]:
        """As the host has them, or a keeper."""
        home = self.folder / "hosts" / f"host-{host if keeper is None else keeper}"
        return journal.read_lives(home.glob(f"*/life-{host}-*.jsonl"))

    def entries(self, host: int, kind: type[_Kind], keeper: int | None = None) -> list[_Kind]:
        return [one for life in self.lives(host, keeper) for one in life.entries if isinstance(one, kind)]

    def last_look_s(self, host: int, keeper: int | None = None) -> float:
        return max((look.at_s for look in self.entries(host, journal.Look, keeper)), default=0.0)

    def wait_for_hours(self, hours: float, *hosts: int) -> None:
        """Until they have all got that much further than the furthest of them is."""
        goal_s = max(map(self.last_look_s, hosts)) + 3_600 * hours
        wait_until(lambda: min(map(self.last_look_s, hosts)) >= goal_s)

    def merge(self, *hosts: int, out: str = "run") -> Merge:
        folders = [self.folder / "hosts" / f"host-{host}" for host in hosts]
        merged = Merge(load_scenario(self.folder / "toy.toml"), read_secret(self.folder / "toy.key"), folders)
        merged.write(self.folder / out)
        return merged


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
