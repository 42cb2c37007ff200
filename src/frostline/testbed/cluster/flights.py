"""The observer's flights, made so that the observer may die at any point of one.

A flight has two halves, and each ends with an event in the log.

1. The drone takes every mote's answer. Once they are on disk, `AnswersStored` says who answered. An observer
   that dies before this has decided nothing, and makes the whole flight again.
2. The drone calls the roll and hands out the new roster, and `Landed` follows. The roster follows from
   `AnswersStored` alone, so an observer that dies in this half comes to the same one, and hands it out again.

No clock can be held here, so the mesh goes on beneath a flight. Its files bear the instant at which it began,
and no mote is visited until every host's clock has surely passed that instant. So whatever the ledger has as
sealed by then was sealed before any answer was given.

This is for a run on many machines. Each *host* runs some of the motes, and the *observer* collects their
events in its log. The *ledger* is a run's table of every reading that a sensor offered, and of what became of
it.
"""

import logging
import random
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress
from copy import deepcopy
from pathlib import Path
from threading import Semaphore

from frostline.atomic_write import sync
from frostline.drone.dump import Drone, read_dump
from frostline.drone.state import SurveyState
from frostline.errors import writing
from frostline.sim.scenario.resolved import FlightPlan
from frostline.testbed.cluster.config import Cluster
from frostline.testbed.cluster.disk import make_folder
from frostline.testbed.cluster.events import AnswersStored, Landed
from frostline.testbed.cluster.rpc import RpcChannel, Unreachable, VisitMotes

_CLOCKS_AGREE_WALL_S = 0.2
_MOTES_A_REQUEST = 32
_HOSTS_AT_ONCE = 32  # with more, a request would wait so long that the time which it tells a mote is loose

_logger = logging.getLogger(__name__)


def answers_folder(home: Path, flight: int) -> Path:
    return home / "flights" / str(flight)


class ClusterTransport:
    """Carries the drone's frames to the motes through their hosts, for one flight."""

    def __init__(self, cluster: Cluster, channel_to: Callable[[int], RpcChannel]) -> None:
        self.took_off_s: float | None = None
        self._cluster = cluster
        self._channels = [channel_to(host) for host in range(cluster.config.hosts)]
        self._transfers = Semaphore(_HOSTS_AT_ONCE)

    def now_s(self) -> float:
        """The survey time. The first call is taken as the take-off, and waits until every host's clock is
        past it.
        """
        now_s = self._cluster.config.now_s()
        if self.took_off_s is None:
            self.took_off_s = now_s
            time.sleep(_CLOCKS_AGREE_WALL_S)
        return now_s

    def route(self, motes: Sequence[int]) -> list[int]:
        """Those of `motes` whose hosts can be reached, ordered by host.

        A flight has hundreds of exchanges, and each waits for the slowest of its hosts. So the dead are
        found first, all in one time-out, and the motes that are visited together are those of a few hosts.
        """
        with ThreadPoolExecutor(len(self._channels)) as pool:
            is_up = list(pool.map(_takes_a_call, self._channels))
        host_of = self._cluster.host_of
        return sorted((mote for mote in motes if is_up[host_of[mote]]), key=host_of.__getitem__)

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        """Send the drone's request to each of `motes`, calling all their hosts at once, and yield the
        replies.
        """
        motes_of = defaultdict(list)
        for mote in motes:
            motes_of[self._cluster.host_of[mote]].append(mote)
        with ThreadPoolExecutor(len(self._channels)) as pool:
            visits = [pool.submit(self._visit, host, some, request_for) for host, some in motes_of.items()]
            for visit in as_completed(visits):
                yield from visit.result().items()

    def close(self) -> None:
        for channel in self._channels:
            channel.close()

    def _visit(self, host: int, motes: list[int], request_for: Callable[[int], bytes]) -> dict[int, bytes]:
        answers: dict[int, bytes] = {}
        with suppress(Unreachable):
            self._channels[host].connect()
            with self._transfers:
                for first in range(0, len(motes), _MOTES_A_REQUEST):
                    requests = {mote: request_for(mote) for mote in motes[first : first + _MOTES_A_REQUEST]}
                    answers |= self._channels[host].ask(VisitMotes(requests), dict[int, bytes])
        return answers


def _takes_a_call(channel: RpcChannel) -> bool:
    with closing(channel), suppress(Unreachable):  # the host would hang up on an idle connection anyway
        channel.connect()
        return True
    return False


class FlightOperator:
    """Makes a scenario's flights in order. `store` must not return before the event is on disk."""

    def __init__(
        self,
        cluster: Cluster,
        home: Path,
        channel_to: Callable[[int], RpcChannel],
        store: Callable[[AnswersStored | Landed], None],
        last: AnswersStored | Landed | None,
    ) -> None:
        """Get ready to fly. `last` is the last flight event that was stored before this observer started."""
        self._cluster = cluster
        self._home = home
        self._channel_to = channel_to
        self._store = store
        self._last = last or Landed(0.0, -1, SurveyState.at_deployment(cluster.survey.deployed))

    def fly(self, flight: FlightPlan) -> None:
        """Do whatever is left to do of this flight."""
        pace = max(self._cluster.config.rate, 1)
        drone = Drone(self._cluster.survey, random.SystemRandom(), deepcopy(self._last.rosters), pace)
        with closing(ClusterTransport(self._cluster, self._channel_to)) as transport:
            if self._last.flight < flight.number:
                self._take_answers(flight, drone, transport)
            if self._last.flight == flight.number and isinstance(self._last, AnswersStored):
                if flight.roll_call:
                    drone.call_roll(self._last.answered, transport, flight.briefs)
                self._record(Landed(transport.now_s(), flight.number, drone.rosters))

    def _take_answers(self, flight: FlightPlan, drone: Drone, transport: ClusterTransport) -> None:
        survey = self._cluster.survey
        drone.rosters.retire(survey, flight.retire, self._cluster.config.now_s())
        at_take_off = deepcopy(drone.rosters)
        pulled = drone.pull_moving(transport.route(flight.motes), transport)
        files = {dump.mote: dump.file for dump in pulled}
        versions = (read_dump(survey, file)[1] for file in files.values())
        if max(versions, default=0) > drone.rosters.members.standing.version:
            _logger.warning("flight %d is given up: motes know a newer roster than the log", flight.number)
            return  # a roll call could now give one version to two sets of members
        _write_answers(answers_folder(self._home, flight.number), files)
        assert transport.took_off_s is not None
        rosters = deepcopy(drone.rosters)
        self._record(AnswersStored(transport.took_off_s, flight.number, sorted(files), at_take_off, rosters))
        drone.tell_archived(transport)
        _logger.info("flight %d: %d motes answered", flight.number, len(files))

    def _record(self, event: AnswersStored | Landed) -> None:
        self._store(event)
        self._last = event


def _write_answers(folder: Path, files: dict[int, bytes]) -> None:
    make_folder(folder)
    with writing(folder):
        for mote, file in files.items():
            (folder / f"{mote}.bin").write_bytes(file)
        for path in *folder.iterdir(), folder:
            sync(path)
