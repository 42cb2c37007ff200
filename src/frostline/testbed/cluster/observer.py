"""The observer: the one process that keeps a cluster's record and flies its drone.

It fetches each host's events, appends them to its log, and only then tells the host that they are stored. All
its state is that log and the flights' answers, so it may be killed at any time and started again.
"""

import fcntl
import socket
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from pathlib import Path
from threading import Event, Lock
from typing import Any

from frostline.atomic_write import sync
from frostline.errors import UserError
from frostline.record.log import EventLog, read_past_holes
from frostline.testbed.cluster.config import Cluster
from frostline.testbed.cluster.directory import Directory
from frostline.testbed.cluster.disk import make_folder
from frostline.testbed.cluster.events import (
    AnswersStored,
    Landed,
    ObserverEnded,
    ObserverEvent,
    ObserverStarted,
    OutboxEntry,
)
from frostline.testbed.cluster.flights import FlightOperator
from frostline.testbed.cluster.rpc import FetchEvents, RpcChannel, Unreachable
from frostline.testbed.process import machine

LOG_NAME = "observer.jsonl"
_RETRY_WALL_S = 0.5
_FETCHED: Any = list[OutboxEntry] | str


class Observer(ExitStack):
    """Owns the folder `home` until the `with` ends. It has a thread for each host, and flies in its own."""

    def __init__(self, cluster: Cluster, directory: Directory, home: Path, patience_wall_s: float) -> None:
        super().__init__()
        self._cluster = cluster
        self._directory = directory
        self._home = home
        self._patience_wall_s = patience_wall_s
        self._appending = Lock()
        self._stopping = Event()
        machine.allow_descriptors(2 * cluster.config.hosts)
        make_folder(home)
        try:
            fcntl.flock(self.enter_context((home / LOG_NAME).open("ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:  # two observers would be two drones
            self.close()
            raise UserError(f"another observer is using {home}; stop it first") from None
        self._log = EventLog(home / LOG_NAME, past_holes=True)
        sync(home)

    def run(self) -> None:
        """Until the last flight has landed and the hosts have had time for their last events."""
        config = self._cluster.config
        operator = FlightOperator(self._cluster, self._home, self._channel_to, self._store, self._resume())
        pool = self.enter_context(ThreadPoolExecutor(config.hosts))
        self.callback(self._stopping.set)
        fetchers = [pool.submit(self._fetch_events, host) for host in range(config.hosts)]
        for flight in self._cluster.scenario.flights:
            if flight.at_s <= config.end_s:
                _watch(fetchers, config.wall_s_until(flight.at_s))
                operator.fly(flight)
        _watch(fetchers, max(config.wall_s_until(config.end_s), 0) + self._patience_wall_s)
        self._stopping.set()
        for fetcher in fetchers:
            fetcher.result()
        self._store(ObserverEnded(config.now_s()))

    def _resume(self) -> AnswersStored | Landed | None:
        """Returns where the flights had got to."""
        cluster = self._cluster
        last = None
        for event in read_past_holes(self._log.path, ObserverEvent):
            if isinstance(event, ObserverStarted):
                cluster.require_this_run(self._home, event.fingerprint)
            elif isinstance(event, AnswersStored | Landed):
                last = event
        config = cluster.config
        self._store(ObserverStarted(config.now_s(), config, cluster.fingerprint, marks_its_end=True))
        return last

    def _channel_to(self, host: int) -> RpcChannel:
        address = self._directory.addresses[host]
        return RpcChannel(self._cluster.hosts_key, host, address, self._patience_wall_s)

    def _fetch_events(self, host: int) -> None:
        reports: list[OutboxEntry] = []
        own = f"{socket.gethostname()}:{self._home.resolve().as_uri()}"
        with closing(self._channel_to(host)) as channel:
            while not self._stopping.is_set():
                request = FetchEvents([report.id for report in reports], self._patience_wall_s / 2, own)
                try:
                    reply: list[OutboxEntry] | str = channel.ask(request, _FETCHED)
                except Unreachable:
                    time.sleep(_RETRY_WALL_S)
                else:
                    if isinstance(reply, str):
                        raise UserError(
                            f"another observer keeps this run's record, on {reply}; stop it first"
                        )
                    reports = reply
                    self._store(*reports)

    def _store(self, *events: ObserverEvent) -> None:
        """They are on disk when this returns. Threads that sync at once share the wait."""
        with self._appending:
            for event in events:
                self._log.append(event)
        self._log.sync()


def _watch(fetchers: Sequence[Future[None]], wall_s: float) -> None:
    """Let this much time pass, but raise at once what a fetcher raises, as for a full disk."""
    for fetcher in wait(fetchers, max(wall_s, 0), FIRST_EXCEPTION).done:
        fetcher.result()
