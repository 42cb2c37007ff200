"""How a journal outlives its host: it is copied, as it grows, to each of a few hosts called *keepers*.

A keeper replies with how much of a file it has on disk, and the host goes on from there. So a keeper that was
away, or lost its disk, catches up by itself. No mote ever waits for a keeper.
"""

import asyncio
import os
import random
from contextlib import suppress
from pathlib import Path

from frostline.errors import writing
from frostline.testbed.cluster.journal import PATTERN, sync_folder, whole_lines
from frostline.testbed.cluster.line import Line, Request, Unreachable

_MOST_BYTES = 1 << 18  # in one request
_LAZY_COPIES_A_WALL_S = 100  # that one keeper gets from all hosts; what the sensors saw does not wait
_RETRY_WALL_S = 0.5


class Append(Request):
    name: str
    offset: int
    lines: bytes


class Shelf:
    """A keeper's copies."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._sizes: dict[str, int] = {}

    async def append(self, request: Append) -> int:
        path = self._folder / Path(request.name).name
        with writing(path), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:  # noqa: PTH123
            if path.name not in self._sizes:
                self._sizes[path.name] = file.truncate(len(whole_lines(path)))
                sync_folder(self._folder)
            if request.offset <= self._sizes[path.name]:
                os.pwrite(file.fileno(), request.lines, request.offset)
                self._sizes[path.name] = max(self._sizes[path.name], request.offset + len(request.lines))
            size = self._sizes[path.name]
            await asyncio.to_thread(os.fdatasync, file)
        return size


class Mirror:
    """Keeps one keeper's copies of this host's journals up to date, those of earlier lives too."""

    def __init__(self, folder: Path, keeper: Line, hosts: int) -> None:
        self.hurry = asyncio.Event()
        self._folder, self._keeper = folder, keeper
        self._lazy_wall_s = max(hosts / _LAZY_COPIES_A_WALL_S, _RETRY_WALL_S)
        self._copied: dict[Path, int] = {}

    async def run(self) -> None:
        while True:
            self.hurry.clear()
            try:
                for path in sorted(self._folder.glob(PATTERN), reverse=True):
                    await self._copy(path)
            except Unreachable:
                self._copied.clear()  # it may come back with less
                await asyncio.sleep(self._lazy_wall_s * random.uniform(0.5, 1))
                continue
            with suppress(TimeoutError):
                await asyncio.wait_for(self.hurry.wait(), self._lazy_wall_s * random.uniform(0.5, 1.5))

    async def _copy(self, path: Path) -> None:
        if path not in self._copied:
            self._copied[path] = await self._keeper.ask(Append(path.name, 0, b""), int)
        while self._copied[path] < path.stat().st_size:
            with path.open("rb") as file:
                lines = os.pread(file.fileno(), _MOST_BYTES, self._copied[path])
            self._copied[path] = await self._keeper.ask(Append(path.name, self._copied[path], lines), int)
