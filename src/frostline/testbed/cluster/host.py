"""One life of one host: its ports, its processes, and the tasks that run side by side in the command itself.

Every host has a steward, a gateway, and a mirror for each keeper. A keeper also has a shelf, a hangar and a
pilot.
"""

import asyncio
import signal
import socket
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any

from frostline.errors import UserError
from frostline.mote.ports import MoteFactory
from frostline.testbed.cluster.copies import Append, Mirror, Shelf
from frostline.testbed.cluster.directory import Directory
from frostline.testbed.cluster.disk import Disk
from frostline.testbed.cluster.gateway import Gateway, Routes
from frostline.testbed.cluster.hangar import Claim, Hangar, Store
from frostline.testbed.cluster.journal import Failed, Journal
from frostline.testbed.cluster.line import Line, Request, answer_calls
from frostline.testbed.cluster.pilot import Pass, Pilot
from frostline.testbed.cluster.steward import Steward
from frostline.testbed.cluster.terms import Pact
from frostline.testbed.process import machine
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.wire import Address
from frostline.testbed.process.worker import RunFailed, Worker

_LINGER_PATIENCES = 4  # after the end: for a last flight, another keeper's try at it, and the last copies
_LAST_WORDS_WALL_S = 1.0  # for the keepers to be told of a failure
_LOOK_UP_WALL_S = 1.0


class Host:
    def __init__(
        self, pact: Pact, index: int, directory: Directory, disk: Disk, patience_wall_s: float
    ) -> None:
        self._pact, self._index, self._directory, self._disk = pact, index, directory, disk
        self._patience_wall_s = patience_wall_s
        self._mirrors = [
            Mirror(disk.journals, self._line_to(keeper), pact.terms.hosts)
            for keeper in range(pact.terms.keepers)
            if keeper != index
        ]

    def live(self, factory: MoteFactory, on_progress: Callable[[float], None] = lambda hour: None) -> None:
        pact, disk, share = self._pact, self._disk, self._pact.shares[self._index]
        interface, port = self._directory.interface, self._directory.addresses[self._index][1]
        machine.allow_descriptors(len(share) + (3 * pact.terms.hosts if self._is_keeper else 0))
        with MotePool(pact.season.basin, disk.flash, pact.terms.rate, None, share) as pool:
            outside = pool.enter_context(machine.open_port(port, interface))
            listener = pool.enter_context(_listen(interface, port))
            disk.make_folders()
            journal = pool.enter_context(closing(Journal(disk.journals, self._index, self._hurry)))
            gateway = self._start(pool, outside, factory)
            steward = Steward(pact, self._index, pool, gateway, disk, journal)
            asyncio.run(self._run(steward, gateway, journal, listener, on_progress))

    @property
    def _is_keeper(self) -> bool:
        return self._index < self._pact.terms.keepers

    def _line_to(self, host: int) -> Line:
        return Line(self._pact.hosts_key, host, self._directory.addresses[host], self._patience_wall_s)

    def _hurry(self) -> None:
        for mirror in self._mirrors:
            mirror.hurry.set()

    def _start(self, pool: MotePool, outside: socket.socket, factory: MoteFactory) -> Worker:
        pact, index = self._pact, self._index
        hosts_of = {mote: sorted(hosts) for mote in pool.addresses if (hosts := pact.hosts_in_range(mote))}
        hearer_of = {
            sender: receiver
            for sender, links in enumerate(pact.season.basin.links)
            for receiver, _ in links
            if receiver in pool.addresses and sender not in pool.addresses
        }
        shard_of = pool.shard_of | {sender: pool.shard_of[mote] for sender, mote in hearer_of.items()}
        routes = Routes(sorted(pact.peers[index]), frozenset(pool.addresses.values()), hosts_of, shard_of)
        inside = pool.enter_context(machine.open_port(0))
        links = [inside.fileno(), outside.fileno()]
        gateway = pool.spawn("gateway", links)
        way_out: Address = inside.getsockname()
        border = dict.fromkeys([*hosts_of, *hearer_of.values()], way_out)
        pool.prepare(pact.survey, factory, pool.shard_of | border)
        gateway.ask(Gateway, pool.shared.descriptor, *links, index, pact.terms, pact.hosts_key, routes)
        return gateway

    async def _run(
        self,
        steward: Steward,
        gateway: Worker,
        journal: Journal,
        listener: socket.socket,
        on_progress: Callable[[float], None],
    ) -> None:
        pact, this = self._pact, asyncio.current_task()
        assert this
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, this.cancel)
        handlers = {Pass: steward.pass_on} | (self._keeping() if self._is_keeper else {})
        serve = partial(answer_calls, pact.hosts_key, self._index, handlers)
        server = await asyncio.start_server(serve, sock=listener, backlog=socket.SOMAXCONN)
        pilot = Pilot(pact, self._index, self._disk.flights, journal, self._line_to, self._patience_wall_s)
        try:
            async with asyncio.TaskGroup() as group:
                chores = [group.create_task(mirror.run()) for mirror in self._mirrors]
                chores += map(group.create_task, [self._locate_peers(gateway), _raise_from_callbacks()])
                flying = group.create_task(pilot.run() if self._is_keeper else asyncio.sleep(0))
                await self._play(steward, journal, on_progress)
                self._hurry()
                chores.append(group.create_task(steward.linger()))
                await asyncio.gather(flying, asyncio.sleep(_LINGER_PATIENCES * self._patience_wall_s))
                for chore in chores:
                    chore.cancel()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            server.close()

    async def _play(self, steward: Steward, journal: Journal, on_progress: Callable[[float], None]) -> None:
        try:
            steward.boot()
            await steward.run(on_progress)
        except RunFailed as failure:  # or a bug in the mote would pass for a machine that died
            journal.add(Failed(self._pact.terms.now_s(), str(failure)))
            await asyncio.sleep(_LAST_WORDS_WALL_S)
            raise

    def _keeping(self) -> dict[type[Request], Callable[[Any], Awaitable[object]]]:
        season, now_s = self._pact.season, self._pact.terms.now_s()
        is_before_flights = not now_s or all(now_s < flight.at_s for flight in season.flights)
        hangar = Hangar(self._disk.hangar, len(season.basin), is_before_flights, self._patience_wall_s)
        return {Append: Shelf(self._disk.copies).append, Claim: hangar.claim, Store: hangar.store}

    async def _locate_peers(self, gateway: Worker) -> None:
        """A name may be unknown until its machine is up, and may come back with another address."""
        loop, unknown = asyncio.get_running_loop(), set(self._pact.peers[self._index])
        while True:
            for peer in unknown | {silence.peer for silence in gateway.ask(Gateway.silent)}:
                with suppress(OSError):
                    found = await loop.getaddrinfo(*self._directory.addresses[peer], family=socket.AF_INET)
                    gateway.ask(Gateway.locate, peer, found[0][-1])
                    unknown.discard(peer)
            await asyncio.sleep(_LOOK_UP_WALL_S)


async def _raise_from_callbacks() -> None:
    """The loop would only log what its callbacks raise, such as a full disk, and carry on."""
    errors: asyncio.Queue[BaseException | None] = asyncio.Queue()
    asyncio.get_running_loop().set_exception_handler(lambda _, what: errors.put_nowait(what.get("exception")))
    while True:
        if (error := await errors.get()) and not isinstance(error, OSError):  # the network's are expected
            raise error


def _listen(interface: str, port: int) -> socket.socket:
    try:
        return socket.create_server((interface, port), backlog=socket.SOMAXCONN)
    except OSError as error:
        raise UserError(f"cannot use TCP port {port}: {error.strerror}; choose another --port") from error
