"""What a run needs of this machine: processors, descriptors, ports and disk. All is checked before the run's
folder is touched, so a refusal leaves nothing behind."""

import errno
import os
import resource
import shutil
import socket
import struct
from pathlib import Path

from frostline.errors import UserError
from frostline.testbed.process.wire import LOOPBACK

_CORES_A_SHARD = 4
_MOTES_A_SHARD = 100
_SPARE_DESCRIPTORS = 64
_LAST_PORT = 65_535
_RECEIVE_BUFFER_BYTES = 4 << 20  # the kernel grants as much of it as it may
_SO_MEMINFO = 55
_MEMINFO = struct.Struct("9I")  # the last counts the datagrams dropped


def shards_for(motes: int) -> int:
    return max(1, min(len(os.sched_getaffinity(0)) // _CORES_A_SHARD, motes // _MOTES_A_SHARD))


def allow_descriptors(sockets: int) -> None:
    needed = sockets + _SPARE_DESCRIPTORS
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < needed:
        raise UserError(f"this run needs {needed} open files and may have {hard}; raise `ulimit -Hn`")
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, needed), hard))


def require_disk(out: Path, needed_bytes: int) -> None:
    existing = next(folder for folder in (out.absolute(), *out.absolute().parents) if folder.exists())
    free_bytes = shutil.disk_usage(existing).free
    if free_bytes < needed_bytes:
        raise UserError(
            f"this run needs {needed_bytes / 1e6:,.0f} MB and {existing} has {free_bytes / 1e6:,.0f}; "
            "make room, or choose another folder"
        )


def ports(count: int, first: int | None) -> list[int]:
    """Port 0 lets the system pick a free one."""
    if first is None:
        return [0] * count
    if not 1 <= first <= _LAST_PORT - count + 1:
        raise UserError(f"this run needs {count} ports; make --port 1 to {_LAST_PORT - count + 1}")
    return list(range(first, first + count))


def open_port(port: int, interface: str = LOOPBACK) -> socket.socket:
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    try:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
        link.bind((interface, port))
    except OSError as error:
        link.close()
        why = "it is busy" if error.errno == errno.EADDRINUSE else error.strerror
        raise UserError(f"cannot use UDP port {port}: {why}; choose another --port") from error
    return link


def dropped_by(link: socket.socket) -> int:
    """How many datagrams found this socket full."""
    return int(_MEMINFO.unpack(link.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))[-1])
