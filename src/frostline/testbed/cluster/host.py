"""Runs one host of a multi-machine run: its motes' processes, its link to other hosts, and the observer's
calls.

A host never calls the observer and never waits for it, so it need not know where the observer is.

A *host* is one machine of the run. The *observer* is the program that collects all hosts' events, and flies
the drone.
"""

import socket
import time
from collections.abc import Callable
from contextlib import suppress
from threading import Lock

from frostline.testbed.cluster import rpc
from frostline.testbed.cluster.config import Cluster, ClusterConfig
from frostline.testbed.cluster.directory import Directory
from frostline.testbed.cluster.disk import Disk
from frostline.testbed.cluster.events import Failed
from frostline.testbed.cluster.gateway import Gateway, Routes
from frostline.testbed.cluster.outbox import Outbox
from frostline.testbed.cluster.patient_mote import patient_mote
from frostline.testbed.cluster.share import ShareRunner
from frostline.testbed.cluster.uploads import patient_gateway
from frostline.testbed.process import machine, wire
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address
from frostline.testbed.process.worker import RunFailed, Worker

_LINGER_PATIENCES = 4  # after the end and the observer's last request, in case it is being restarted
_ANSWER_WALL_S = 2.0  # for a mote to answer the drone
_CLOCK_POLL_WALL_S = 0.001
_BYSTANDERS_WAIT_S = 10.0  # see `ChannelShard`. Without it every frame waits about as long in a flood


class ObserverService:
    """Answers the observer, in the threads of `rpc.serve`. The drone's calls have a socket of their own."""

    def __init__(
        self, config: ClusterConfig, shared: SharedState, outbox: Outbox, drone_client: RpcClient
    ) -> None:
        self.asked_wall_s = time.monotonic()
        self._config = config
        self._shared = shared
        self._outbox = outbox
        self._drone_client = drone_client
        self._visiting = Lock()
        self._observer = "", 0.0  # and the time up to which it is taken to be at work

    def answer(self, request: rpc.HostRequest) -> object:
        self.asked_wall_s = time.monotonic()
        if isinstance(request, rpc.FetchEvents):
            observer, until_wall_s = self._observer
            if observer != request.observer and self.asked_wall_s < until_wall_s:
                return observer
            self._observer = request.observer, self.asked_wall_s + 2 * request.wait_wall_s
            return self._outbox.fetch(request.stored, request.wait_wall_s)
        with self._visiting:
            return self._visit(request.requests)

    def _visit(self, requests: dict[int, bytes]) -> dict[int, bytes]:
        give_up_wall_s = time.monotonic() + _ANSWER_WALL_S

        def watch() -> None:
            if time.monotonic() > give_up_wall_s:
                raise TimeoutError  # the host has stalled, or a mote was frozen in mid-call

        answers = {}
        asked_s = self._config.now_s()
        with suppress(TimeoutError):
            # A clock that the drone set while it stood still would be ahead once it has caught up.
            while self._shared.now_s() < asked_s:
                watch()
                time.sleep(_CLOCK_POLL_WALL_S)
            replies = self._drone_client.call_each(requests, wire.SERVE, requests.__getitem__, watch)
            for mote, reply in replies:
                if reply.granted:
                    answers[mote] = reply.body
        self._drone_client.hang_up()
        return answers


def run_host(
    cluster: Cluster,
    index: int,
    directory: Directory,
    disk: Disk,
    patience_wall_s: float,
    on_progress: Callable[[float], None],
) -> None:
    """Run one host's motes, until the run has ended and the observer has stopped asking."""
    interface = directory.interface
    _, port = directory.addresses[index]
    motes = cluster.shares[index]
    with MotePool(cluster.scenario.basin, disk.flash, cluster.config.rate, None, motes) as pool:
        outside = pool.enter_context(machine.open_port(port, interface))
        listener = pool.enter_context(rpc.listen(interface, port))
        drone_link = pool.enter_context(machine.open_port(0))
        disk.make_folders()
        outbox = Outbox(disk.outbox, index)
        own = [one.mote for one in cluster.scenario.gateways if one.mote in pool.addresses]
        gateway_disks = {mote: pool.make_gateway(mote, patient_gateway) for mote in own}
        gateway = _start_gateway(cluster, index, directory, pool, outside, drone_link.getsockname())
        share = ShareRunner(cluster, pool, gateway, disk, outbox, gateway_disks)
        drone_client = RpcClient(drone_link, pool.shared, pool.addresses, lambda _: None)
        service = ObserverService(cluster.config, pool.shared, outbox, drone_client)
        rpc.serve(listener, cluster.hosts_key, index, service.answer)
        try:
            share.run(on_progress)
        except RunFailed as failure:  # or a bug in the mote would pass for a machine that died
            share.report_mote_events()
            outbox.add(Failed(cluster.config.now_s(), str(failure)))
            outbox.wait_until_empty(patience_wall_s)
            raise
        service.asked_wall_s = time.monotonic()
        while time.monotonic() < service.asked_wall_s + _LINGER_PATIENCES * patience_wall_s:
            share.backend.rpc.listen(patience_wall_s)


def _start_gateway(
    cluster: Cluster, index: int, directory: Directory, pool: MotePool, outside: socket.socket, drone: Address
) -> Worker:
    """Start the process that relays radio frames between hosts. Motes near another host's area send theirs to
    it.
    """
    hosts_of = {mote: sorted(hosts) for mote in pool.addresses if (hosts := cluster.hosts_in_range(mote))}
    hearer_of = {
        sender: receiver
        for sender, links in enumerate(cluster.scenario.basin.links)
        for receiver, _ in links
        if receiver in pool.addresses and sender not in pool.addresses
    }
    shard_of = pool.shard_of | {sender: pool.shard_of[mote] for sender, mote in hearer_of.items()}
    peers = {peer: directory.addresses[peer] for peer in sorted(cluster.peers[index])}
    routes = Routes(peers, frozenset(pool.addresses.values()), hosts_of, shard_of)
    inside = pool.enter_context(machine.open_port(0))
    links = [inside.fileno(), outside.fileno()]
    gateway = pool.spawn("gateway", links)
    border = {mote: inside.getsockname() for mote in (*hosts_of, *hearer_of.values())}
    pool.prepare(cluster.survey, patient_mote, pool.shard_of | border, [drone], _BYSTANDERS_WAIT_S)
    settings = index, cluster.config, cluster.hosts_key, routes
    gateway.ask(Gateway, pool.shared.descriptor, *links, *settings)
    return gateway
