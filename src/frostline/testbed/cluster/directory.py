"""Where the hosts of a run are, and which of them this process is. Starting them is the scheduler's job."""

import ipaddress
import re
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.inputs.text import read_text
from frostline.testbed.process.wire import LOOPBACK, Address

# An MPI rank comes first, because mpirun inside a Slurm job inherits the batch step's SLURM_PROCID of 0.
INDEX_VARIABLES = ("OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK", "SLURM_PROCID", "JOB_COMPLETION_INDEX")
_EVERY_INTERFACE = "0.0.0.0"
_LINE = re.compile(r"([\w.-]+)(?::([0-9]+))?")
_LAST_PORT = 65_535


class Directory(NamedTuple):
    """The list of hosts."""

    addresses: list[Address]  # by host; a name is looked up when it is needed, as its machine may be new
    interface: str  # to listen on


def read_directory(path: Path, first_port: int) -> Directory:
    """A line is `NAME` or `NAME:PORT`. Lines that name the same machine and no port take ports in turn."""
    addresses: list[Address] = []
    seen: Counter[str] = Counter()
    for number, line in enumerate(read_text(path).splitlines(), 1):
        if not (line := line.partition("#")[0].strip()):
            continue
        if not (parts := _LINE.fullmatch(line)):
            raise UserError(f"{path}: line {number}: {line!r:.40} is no host; write NAME or NAME:PORT")
        name = parts[1]
        port = int(parts[2] or first_port + seen[name])
        seen[name] += 0 if parts[2] else 1
        if not 1 <= port <= _LAST_PORT or (name, port) in addresses:
            raise UserError(f"{path}: line {number}: port {port} is taken or out of range; give another")
        addresses.append((name, port))
    if not addresses:
        raise UserError(f"{path}: no hosts; add a line for each")
    if len(seen) == 1 or all(map(_is_loopback, seen)):
        return Directory([(LOOPBACK, port) for _, port in addresses], LOOPBACK)
    return Directory(addresses, _EVERY_INTERFACE)


def own_index(given: int | None, environment: Mapping[str, str], hosts: int) -> int:
    found = {"--index": str(given)} if given is not None else {}
    found |= {name: environment[name] for name in INDEX_VARIABLES if name in environment}
    if not found:
        raise UserError("which host is this? Give --index, or start it by Slurm, MPI or an indexed job")
    source, index = next(iter(found.items()))
    if not index.isdecimal() or int(index) >= hosts:
        raise UserError(f"{source} is {index}, but the hosts are 0 to {hosts - 1}; list as many as you start")
    return int(index)


def _is_loopback(name: str) -> bool:
    try:
        return ipaddress.ip_address(name).is_loopback
    except ValueError:
        return name == "localhost"
