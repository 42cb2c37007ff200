"""The *pool* of one machine's mote processes, which it starts, signals, asks and stops.

Frames between motes go through *shards*, processes that each simulate a part of the radio channel. Making a
pool takes its ports: one for each mote in order of id, then one for each shard, then the client's. `start`
makes the processes. However the `with` ends, they are all gone and reaped when it does.

- A pool may have only a `share` of the site's motes. Its shards then also deliver the frames of other
  machines' motes, if they are sent them.
- A pool `in_lock_step` has no shards. Its motes run only when the client calls them, and answer only to it.
"""

import os
import signal
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from frostline.device.upgrade import upgrade_file
from frostline.errors import UserError, writing
from frostline.formats.limits import FLASH_BYTES
from frostline.formats.survey import Survey
from frostline.gateway.disk import Disk
from frostline.mote.gateway import GatewayMote
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory
from frostline.record.mote_events import MOTE_EVENTS
from frostline.sim.flash import ERASED
from frostline.sim.scenario.resolved import Basin
from frostline.testbed.process import machine
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.flash_file import deployed_image, is_image, put_image
from frostline.testbed.process.fork_server import ForkServer
from frostline.testbed.process.mote_process import MoteSlot
from frostline.testbed.process.shared_state import OFF, SharedState
from frostline.testbed.process.wire import Address
from frostline.testbed.process.worker import RunFailed, Worker, ending, name_of
from frostline.upgrade.shape import config_in


class MotePool(ExitStack):
    """The processes and sockets of one machine. Flash files are in `folder`."""

    def __init__(
        self,
        basin: Basin,
        folder: Path,
        top_rate: float,
        first_port: int | None,
        share: Sequence[int] = (),
        in_lock_step: bool = False,
    ) -> None:
        super().__init__()
        self._basin = basin
        self._folder = folder
        self.on_killed: Callable[[int], None] | None = None  # for a mote that is killed from outside
        self._in_lock_step = in_lock_step
        self._gateways: dict[int, tuple[Path, str]] = {}
        self._boots = 0
        self._killed: set[int] = set()  # from outside, and not yet by `kill`
        self._shards: list[Worker] = []
        motes = share or range(len(basin))
        sockets = len(motes) + (0 if in_lock_step else machine.shards_for(len(motes))) + 1
        machine.allow_descriptors(sockets)
        with ExitStack() as opened:
            links = [
                opened.enter_context(machine.open_port(port)) for port in machine.ports(sockets, first_port)
            ]
            self.shared = SharedState.create(len(basin), top_rate)
            opened.callback(os.close, self.shared.descriptor)
            self.push(opened.pop_all())
        self.flash_bytes = FLASH_BYTES  # until it knows the survey
        self._survey: Survey | None = None
        self._mote_links = dict(zip(motes, links, strict=False))
        self._shard_links = links[len(motes) : -1]
        self.client_link = links[-1]
        self.addresses: dict[int, Address] = {
            mote: link.getsockname() for mote, link in self._mote_links.items()
        }
        hubs = self._shard_links or [self.client_link]
        # In strips, so that most of what a mote hears comes through one shard and can share a datagram.
        self.shard_of: dict[int, Address] = {
            mote: hubs[place * len(hubs) // len(motes)].getsockname()
            for place, mote in enumerate(sorted(motes, key=basin.positions_m.__getitem__))
        }

    def flash_of(self, mote: int) -> Path:
        return self._folder / f"{mote}.bin"

    def make_gateway(self, mote: int, factory: Callable[..., Mote] = GatewayMote) -> Disk:
        """Make this mote a gateway, and return its disk, which the mote's process opens too.

        Call it before `start` or `prepare`.
        """
        path = self.flash_of(mote).with_suffix(".gateway")
        self._gateways[mote] = path, name_of(factory)
        with writing(path):
            self._folder.mkdir(exist_ok=True)
            disk = Disk(path)
        self.callback(disk.close)
        return disk

    def start(self, survey: Survey, factory: MoteFactory) -> None:
        """Start the shards, and boot every mote as newly deployed."""
        self._folder.mkdir(exist_ok=True)
        for mote in self.addresses:
            put_image(self.flash_of(mote), deployed_image(survey.protocol, survey.flash_bytes))
        self.prepare(survey, factory, self.shard_of)
        self.wake(list(self.addresses))

    def prepare(
        self,
        survey: Survey,
        factory: MoteFactory,
        frames_to: Mapping[int, Address],
        clients: Collection[Address] = (),
        bystanders_wait_s: float = 0.0,
    ) -> None:
        """Start the shards, and get ready to `wake` motes on their existing flash. `clients` may call those
        motes too.
        """
        self._survey, self.flash_bytes = survey, survey.flash_bytes
        self._folder.mkdir(exist_ok=True)
        shared = self.shared.descriptor
        own = self._mote_links
        self._fork_server = self.spawn("fork server", [link.fileno() for link in own.values()])
        self._shards = [self.spawn("channel shard", [link.fileno()]) for link in self._shard_links]
        links = [[link for link in links if link[0] in own] for links in self._basin.links]
        client = self.client_link.getsockname()
        hubs = frozenset([client, *clients, *self.shard_of.values(), *frames_to.values()])
        for shard, link in zip(self._shards, self._shard_links, strict=True):
            shard.ask(ChannelShard, shared, link.fileno(), links, self.addresses, hubs, bystanders_wait_s)
        events = self._folder.with_name(MOTE_EVENTS)
        slots = {
            mote: MoteSlot(
                config_in(survey, mote),
                survey.protocol,
                link.fileno(),
                self.flash_of(mote),
                events,
                frames_to[mote],
                hubs,
                self._gateways.get(mote),
            )
            for mote, link in own.items()
        }
        self._fork_server.ask(ForkServer, shared, slots, client, name_of(factory), self._in_lock_step)

    def wake(self, motes: Collection[int]) -> None:
        """Resume those of `motes` that are frozen, and boot the others.

        A mote that was killed from outside stays down until `on_killed` has recorded its crash.
        """
        motes = [mote for mote in motes if mote not in self._killed]
        shared = self.shared
        self._boots += 1
        off = [mote for mote in motes if shared.boot[mote] == OFF]
        for mote in motes:
            shared.up_since_s[mote] = shared.now_s()
        self._fork_server.ask(ForkServer.send, list(motes), signal.SIGCONT)
        for mote in off:
            shared.boot[mote] = self._boots
            if not is_image(
                self.flash_of(mote), self.flash_bytes
            ):  # somebody took it while the mote was down
                put_image(self.flash_of(mote), ERASED * self.flash_bytes)
            elif self._survey and self._survey.is_former:  # at each boot, since a snapshot may be older
                upgrade_file(self.flash_of(mote), config_in(self._survey, mote))
        if refusal := self._fork_server.ask(ForkServer.boot, off):
            raise UserError(
                f"cannot start a mote's process: {refusal}; raise `ulimit -u`, or use fewer motes"
            )

    def freeze(self, motes: Collection[int]) -> None:
        for mote in motes:
            self.shared.deafen(mote)
        self._fork_server.ask(ForkServer.send, list(motes), signal.SIGSTOP)

    def rouse(self, motes: Iterable[int]) -> None:
        """Resume `motes` that were paused from outside the run. A mote that a fault has frozen
        stays frozen.
        """
        self._fork_server.ask(ForkServer.send, list(filter(self.shared.is_up, motes)), signal.SIGCONT)

    def kill(self, motes: Collection[int]) -> None:
        """Kill these motes' processes, and wait until they are gone."""
        self._killed.difference_update(motes)
        for mote in motes:
            self.shared.switch_off(mote)
        self._fork_server.ask(ForkServer.send, list(motes), signal.SIGKILL)
        self._fork_server.ask(ForkServer.reap, list(motes))

    def nudge(self, motes: Collection[int]) -> None:
        """Wake each of `motes` with an empty datagram, so that it looks at its clock."""
        for mote in motes:
            self.client_link.sendto(b"", self.addresses[mote])

    def ask_shards(self, action: Callable[..., object], *arguments: object) -> list[Any]:
        for shard in self._shards:
            shard.tell(action, *arguments)
        return [shard.result() for shard in self._shards]

    def watch(self) -> None:
        """Raise if a mote has died by itself, unless it was killed and `on_killed` takes care of that."""
        while failure := self._fork_server.ask(ForkServer.failure):
            if isinstance(failure, str):
                raise RunFailed(failure)
            mote, exit_code = failure
            if not self.on_killed:
                raise RunFailed(f"mote {mote} {ending(exit_code)}")
            self.shared.switch_off(mote)
            self._killed.add(mote)
            self.on_killed(mote)

    def dropped(self) -> int:
        """How many datagrams were lost because a socket was full, besides the scenario's own losses."""
        return sum(map(machine.dropped_by, [*self._mote_links.values(), *self._shard_links]))

    def spawn(self, name: str, descriptors: list[int]) -> Worker:
        """Start a process that is given the shared state, and that ends with the pool."""
        worker = Worker(name, [self.shared.descriptor, *descriptors])
        self.callback(worker.stop)
        return worker
