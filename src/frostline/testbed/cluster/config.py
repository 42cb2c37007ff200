"""The settings that all machines of a multi-machine run work out alike: options, keys, and who runs which
motes.

A *host* runs some of the motes (its *share*), and the *observer* collects the hosts' events. All settings
follow from the command's arguments, the scenario and the secret. Every key is bound to the options, so a host
that was given other options is ignored by the rest, and a secret may serve many runs.
"""

import os
import secrets
import time
from functools import cached_property
from hashlib import blake2s
from pathlib import Path

import msgspec

from frostline.errors import UserError
from frostline.formats.survey import FLASH_BYTES, HOUR_S, PAYLOAD_BYTES, mac
from frostline.sim.faults import Corrupt
from frostline.sim.scenario.resolved import Basin, ResolvedScenario

_SECRET_BYTES = 32
_SILENCE_S = 30.0  # motes ride out a shorter silence
_SILENCE_WALL_S_MIN = 0.25  # a busy machine's scheduler makes shorter ones


class ClusterConfig(msgspec.Struct, frozen=True):
    """The options that all machines of a run must share. They fix how the wall clock maps to survey time."""

    scenario: str  # a digest
    protocol: str
    hosts: int
    start_unix_s: float
    hour_seconds: float
    end_s: float

    @property
    def rate(self) -> float:
        """How many survey seconds pass in one real second."""
        return HOUR_S / self.hour_seconds

    @property
    def silence_s(self) -> float:
        """After how many survey seconds a host counts as stalled if it makes no progress, or as silent if it
        is not heard.
        """
        return max(_SILENCE_S, _SILENCE_WALL_S_MIN * self.rate)

    def wall_s_until(self, at_s: float) -> float:
        return self.start_unix_s + at_s / self.rate - time.time()

    def now_s(self) -> float:
        """Survey time by this machine's wall clock."""
        return min(max(-self.wall_s_until(0) * self.rate, 0.0), self.end_s)


class Cluster:
    """A run's keys, and which motes each host runs, as they follow from the options."""

    def __init__(self, config: ClusterConfig, scenario: ResolvedScenario, secret: bytes) -> None:
        self.config = config
        self.scenario = scenario
        written = msgspec.json.encode(config)
        self.hosts_key = mac(secret, b"hosts", written, 32)
        self.fingerprint = mac(secret, b"run", written, 8).hex()
        master_key = mac(secret, b"survey", written, 32)
        self.survey = scenario.survey(config.protocol, master_key)
        self.shares = cut_into_shares(scenario.basin, list(range(len(scenario.basin))), config.hosts)
        self.host_of = {mote: host for host, share in enumerate(self.shares) for mote in share}

    @cached_property
    def peers(self) -> list[set[int]]:
        """For each host, the other hosts with whose motes its own have a radio link, in either direction."""
        peers: list[set[int]] = [set() for _ in self.shares]
        for sender, host in self.host_of.items():
            for other in self.hosts_in_range(sender):
                peers[host].add(other)
                peers[other].add(host)
        return peers

    def require_this_run(self, folder: Path, fingerprint: str) -> None:
        if fingerprint != self.fingerprint:
            raise UserError(
                f"{folder} belongs to another run; give a new folder, or that run's scenario, key and"
                " options. A run that release 0.2.0 began must be finished by it"
            )

    def hosts_in_range(self, sender: int) -> set[int]:
        """The other hosts that have a mote which can hear this one."""
        hosts = {self.host_of[receiver] for receiver, _ in self.scenario.basin.links[sender]}
        return hosts - {self.host_of[sender]}


def digest_of(scenario: ResolvedScenario, as_in_0_2_0: bool = False) -> str:
    """A digest of the scenario, from which a run's keys follow.

    No upgrade may change it, so a field that a later release added counts only if it is set.
    """
    plain = msgspec.msgpack.decode(msgspec.msgpack.encode(scenario))
    for name in "may_grow", "gateways", *(("depths_m", "start_unix_s", "board") if as_in_0_2_0 else ()):
        if not plain[name]:
            del plain[name]
    if scenario.flash_bytes == FLASH_BYTES:
        del plain["flash_bytes"]
    if scenario.record_bytes == PAYLOAD_BYTES:
        del plain["record_bytes"]
    for name in "bytecode_us", "redraw_hours":
        if scenario.board and not plain["board"][name]:
            del plain["board"][name]
    for flight in plain["flights"]:
        if not flight["change"]:
            del flight["change"]
    for fault, fields in zip(scenario.faults, plain["faults"], strict=True):
        if isinstance(fault, Corrupt) and fault.to < 0:
            del fields["to"]
    return blake2s(msgspec.msgpack.encode(plain), digest_size=16).hexdigest()


def cut_into_shares(basin: Basin, motes: list[int], hosts: int) -> list[list[int]]:
    """Divide `motes` among `hosts` in equal, compact areas, by halving the site across its longer side again
    and again.
    """
    if hosts == 1:
        return [sorted(motes)]
    spans_m = [
        max(axis) - min(axis) for axis in zip(*(basin.positions_m[mote] for mote in motes), strict=True)
    ]
    longer = spans_m.index(max(spans_m))
    motes = sorted(motes, key=lambda mote: basin.positions_m[mote][longer])
    half = hosts // 2
    cut = len(motes) * half // hosts
    return cut_into_shares(basin, motes[:cut], half) + cut_into_shares(basin, motes[cut:], hosts - half)


def make_secret(path: Path) -> None:
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError as error:
        raise UserError(f"{path} is there already, and may be a run's only key; give another name") from error
    with os.fdopen(descriptor, "w") as file:
        file.write(secrets.token_hex(_SECRET_BYTES) + "\n")


def read_secret(path: Path) -> bytes:
    mend = "make one with `frostline key`, and give every host the same"
    try:
        secret = bytes.fromhex(path.read_text())
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}; {mend}") from error
    except ValueError:
        secret = b""
    if len(secret) != _SECRET_BYTES:
        raise UserError(f"{path} is not a key; {mend}")
    return secret
