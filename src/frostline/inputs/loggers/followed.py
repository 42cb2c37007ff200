"""The files that a logger writes under one name, one after another.

Each is held open, so it is read to its end though it is renamed or deleted. A file is only ever taken for an
earlier one if it begins with that one's rows. Wherever rows may have come and gone unread, that is said.
A note on disk tells the next run which files this one had not finished.
"""

import hashlib
import json
import os
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from frostline.errors import UserError
from frostline.inputs.loggers.cuts import begins_whole
from frostline.inputs.loggers.profiles import Logged, LoggedRow, line_of
from frostline.inputs.loggers.table import begins_with_a_row, excerpts, head_of, lines_in

_HELD_MAX = 4  # a logger may write on after its file was renamed
_BLIND_S = 10.0  # after so long with no look, a whole file may have come and gone
_WAS_TAKEN = "That row was taken before this showed, so discard it by a correction if it is wrong"
_SUBMIT = "submit any older files without --follow, which takes no row twice"


class _Mark(NamedTuple):
    """How to know a file again: by the whole lines that it had."""

    inode: int
    lines: int
    digest: str
    latest_s: float  # of its rows, or 0 if it had none

    def begins(self, lines: list[str]) -> bool:
        return len(lines) > self.lines and _digest(lines[: self.lines]) == self.digest

    def rows(self) -> str:
        return f" up to {datetime.fromtimestamp(self.latest_s, UTC):%F %T} UTC" if self.latest_s else ""


@dataclass(eq=False)
class Part:
    """One of the files."""

    opened: int
    lines: list[str] = field(default_factory=lambda: [""])
    version: object = None  # of those lines
    is_read: bool = True  # whether their rows are known
    unread: str = ""  # what is left out if it ends as it is
    latest_s: float = 0
    said: set[str] = field(default_factory=set)
    named: set[int] = field(default_factory=set)  # the lines of bad rows
    mark: _Mark | None = None
    waiting: list[LoggedRow] = field(default_factory=list)  # a last row to which values may still be added


class Followed:
    """`read` makes rows of a file's lines, `tell` takes a message, and `note` is where to leave the note."""

    def __init__(
        self,
        path: Path,
        read: Callable[[Path, list[str]], Logged],
        tell: Callable[[str], None],
        note: Path | None,
    ) -> None:
        self._path, self._read, self._tell, self._note = path, read, tell, note
        self._held: list[Part] = []
        self._current: Part | None = None  # that has the name
        self._looked_s = time.time()
        self._absences = 0
        self._head: list[str] = []  # of the last file that had a header and rows
        self._noted: list[_Mark] = []
        with suppress(OSError, ValueError, TypeError):
            self._noted = list(map(_Mark._make, json.loads(note.read_text()))) if note else []
        self._inherited = self._noted

    def look(self) -> Iterator[tuple[Part, LoggedRow]]:
        """The rows that may be new, each with its file."""
        began_s, before = time.time(), self._current
        self._current = self._named()
        self._resume()
        for part in list(self._held):
            yield from self._news_of(part)
        now = self._current
        for part in self._held:
            if part is not now and not (now and _goes_on(part.lines, now.lines)):
                yield from _released(part)
        if before and now and now is not before and before.latest_s and _goes_on(before.lines, now.lines):
            if before in self._held:  # a longer copy was moved over it, and not written into it
                self._drop(before)
        elif before and now is not before:
            self._end(before)
        if now and now is not before and (before or self._absences) and (sign := self._sign_of_another()):
            self._tell(f"{self._path} was replaced, and {sign}, so rows may have been missed; {_SUBMIT}")
        self._looked_s, self._absences = began_s, 0 if now else self._absences + 1
        for part in self._held[:-_HELD_MAX]:
            if part is not now:
                self._end(part)
                self._drop(part)

    def note(self, unfinished: Collection[Part]) -> None:
        """Those have rows that are yet to seal."""
        parts = dict.fromkeys(
            [*unfinished, *filter(None, [self._current] if self._current else self._held[-1:])]
        )
        marks = [part.mark for part in parts if part.mark]
        if self._note and marks and marks != self._noted:
            self._noted = marks
            with suppress(OSError):  # the record of rows, beside it, tells of that
                self._note.parent.mkdir(parents=True, exist_ok=True)
                with (draft := self._note.with_suffix(".new")).open("w") as file:
                    json.dump(marks, file)
                    file.flush()
                    os.fsync(file)
                draft.replace(self._note)

    def close(self) -> None:
        for part in list(self._held):
            self._drop(part)

    def _named(self) -> Part | None:
        try:
            return self._part_at(self._path)
        except OSError as error:
            if self._absences == 1:  # a rotation leaves the name free for a moment
                self._tell(f"{self._path}: {error.strerror}. It is still followed")
            return None

    def _held_as(self, status: os.stat_result) -> Part | None:
        for one in self._held:
            with suppress(OSError):  # a network's share lets no deleted file be held
                if os.path.samestat(os.fstat(one.opened), status):
                    return one
        return None

    def _part_at(self, path: Path) -> Part:
        if not (part := self._held_as(path.stat())):
            self._held.append(part := Part(os.open(path, os.O_RDONLY | os.O_NONBLOCK)))
        return part

    def _drop(self, part: Part) -> None:
        self._held.remove(part)
        with suppress(OSError):
            os.close(part.opened)

    def _resume(self) -> None:
        for mark in self._inherited:
            if not mark.latest_s and _begins(self._path, mark):  # as each of its files does
                found = self._find(mark)
                self._tell(
                    f"{self._path} had no row when an earlier run left it. If it was replaced since, rows"
                    f" may have been missed{f', though {found.name} is read' if found else ''}; {_SUBMIT}"
                )
            elif not _begins(self._path, mark):
                found = self._find(mark)
                where = f"is now {found.name}, and is read" if found else "is gone"
                self._tell(
                    f"{self._path} was replaced since an earlier run read its rows{mark.rows()}, so rows may"
                    f" have been missed. That file {where}; {_SUBMIT}"
                )
        self._inherited = []

    def _beside(self, inode: int = 0) -> Iterator[tuple[Path, os.stat_result]]:
        """Files that are not held, and are named as a rotation would, or else have this inode."""
        with suppress(OSError):
            for path in sorted(self._path.parent.iterdir()):
                with suppress(OSError):
                    status = path.stat()
                    is_akin = self._path.stem in path.name or status.st_ino == inode
                    if is_akin and path.is_file() and not self._held_as(status):
                        yield path, status

    def _find(self, mark: _Mark) -> Path | None:
        """And holds it. Without a row to know it by, it must have its inode, and its name but for a suffix.

        Inodes are used again, and all loggers of one make have the same header.
        """
        for path, status in self._beside(mark.inode):
            is_renamed = status.st_ino == mark.inode and path.stem in (self._path.stem, self._path.name)
            with suppress(OSError):
                if (mark.latest_s or is_renamed) and _begins(path, mark):
                    self._part_at(path)
                    return path
        return None

    def _sign_of_another(self) -> str:
        if (blind_s := abs(time.time() - self._looked_s)) > _BLIND_S:
            return f"was not looked at for {blind_s:,.0f} s"
        for path, status in self._beside():
            if status.st_mtime > self._looked_s - 2:  # which is FAT's step
                return f"{path.name} is new beside it"
        return ""

    def _news_of(self, part: Part) -> Iterator[tuple[Part, LoggedRow]]:
        try:
            status = os.fstat(part.opened)
            if part.version == (version := (status.st_size, status.st_mtime_ns, status.st_ctime_ns)):
                return
            lines = lines_in(self._path, part.opened)
        except (OSError, UserError) as error:
            self._cannot_read(part, error)
            if part is self._current:
                self._open_again(part)
            return
        before, mark = part.lines if part.is_read else [], part.mark
        if mark and not _goes_on(part.lines, lines):
            yield from self._after_a_rewrite(part, mark, lines)
            return
        for other in self._held if not mark else ():
            if other.latest_s and other.is_read and _goes_on(other.lines, lines):
                before, part.said, part.latest_s = other.lines, other.said, other.latest_s
                part.named, part.waiting = other.named, other.waiting
        part.lines, part.version = lines, version
        rows = self._rows_of(part, before) if any(lines) else []
        part.latest_s = max([part.latest_s, *(row.time.timestamp() for row in rows)])
        part.mark = _Mark(status.st_ino, len(lines) - 1, _digest(lines[:-1]), part.latest_s)
        if part is not self._current:
            self._end(part)
        yield from ((part, row) for row in rows)

    def _open_again(self, part: Part) -> None:
        """Its handle may be dead for good, as once a card has been out."""
        with suppress(OSError):
            opened = os.open(self._path, os.O_RDONLY | os.O_NONBLOCK)
            part.opened, dead = opened, part.opened
            os.close(dead)

    def _after_a_rewrite(self, part: Part, mark: _Mark, lines: list[str]) -> Iterator[tuple[Part, LoggedRow]]:
        """What it had last is gone, unless it was copied first, or the new text has its last line too."""
        self._held.remove(part)
        yield from _released(part)
        if part is not self._current:
            os.close(part.opened)
            return
        self._held.append(current := Part(part.opened))
        self._current = current
        if not (mark.latest_s and part.lines[-2] and part.lines[-2] in lines):
            self._end(part)
            found = self._find(mark)
            self._tell(
                f"{self._path} was rewritten after its rows{mark.rows()} were read, so later ones may have"
                " been"
                f" missed{f', though its copy {found.name} is read' if found else ''}; {_SUBMIT}"
            )
            if found:
                yield from self._news_of(self._held[-1])
        yield from self._news_of(current)

    def _rows_of(self, part: Part, before: list[str]) -> list[LoggedRow]:
        try:
            logged, above = self._logged_in(part, before)
        except UserError as error:
            part.is_read = False
            self._cannot_read(part, error)
            return []
        part.is_read, part.unread = True, logged.cut
        for words in logged.notes:
            self._tell_once(part, words)
        for fault in logged.faults:
            if (line := line_of(fault, self._path) - above) not in part.named:
                part.named.add(line)
                fault = fault.replace(f": line {line + above}:", f": line {line}:", 1)
                self._tell(f"{fault}. {_WAS_TAKEN if line < len(before) else 'That row is left out'}")
        part.waiting = [row for row in logged.rows[-1:] if row.time == logged.unfinished]
        return logged.rows[: len(logged.rows) - len(part.waiting)]

    def _logged_in(self, part: Part, before: list[str]) -> tuple[Logged, int]:
        """Read a file, and also return how many lines were put above it.

        A logger that keeps its file open writes no new header after the file is emptied, so such a file is
        read under the header of the one before.
        """
        try:
            logged = self._added_in(before, part.lines, part) or self._read(self._path, part.lines)
        except UserError:
            if not (self._head and begins_with_a_row(part.lines)):
                raise
            earlier, lines = self._head + before, self._head + part.lines
            if not begins_whole(first := part.lines[0].lstrip("\0")):
                lines[len(self._head)] = ""
                self._tell_once(
                    part, f"{self._path}: line 1: {first!r:.80} may be only the end of a row. It is left out"
                )
            logged = self._added_in(earlier, lines, part) or self._read(self._path, lines)
            self._tell_once(part, f"{self._path} has no header now, so it is read under its earlier one")
            return logged, len(self._head)
        if logged.rows and not part.latest_s:
            self._head = head_of(self._path, part.lines)
        return logged, 0

    def _added_in(self, before: list[str], lines: list[str], part: Part) -> Logged | None:
        """Just the new rows. None if it takes the whole file, since they need a word."""
        with suppress(UserError):
            if both := excerpts(before, lines):
                old, new = (self._read(self._path, one) for one in both)
                said = [
                    (one.faults, [note if "left out" in note else "" for note in one.notes])
                    for one in (old, new)
                ]
                if said[0] == said[1] and old.rows:
                    known = {row.payload for row in old.rows} - {row.payload for row in part.waiting}
                    rows = [row for row in new.rows if row.payload not in known]
                    return new._replace(rows=rows, faults=[], notes=[])
        return None

    def _cannot_read(self, part: Part, error: Exception) -> None:
        part.unread = f"{error}. So its rows since then are left out"
        if len(part.lines) > 1 or part.version is None:  # or its header is still being written
            self._tell_once(part, f"{error}. It is still followed")

    def _end(self, part: Part) -> None:
        if part.unread:
            self._tell_once(part, f"of the file that was replaced: {part.unread}")

    def _tell_once(self, part: Part, words: str) -> None:
        if words not in part.said:
            part.said.add(words)
            self._tell(words)


def _released(part: Part) -> Iterator[tuple[Part, LoggedRow]]:
    """The waiting row of a file that will not grow any more."""
    waiting, part.waiting = part.waiting, []
    return ((part, row) for row in waiting)


def _goes_on(before: list[str], now: list[str]) -> bool:
    whole = len(before) - 1
    return (
        len(now) > whole
        and now[:whole] == before[:whole]
        and now[whole].startswith(before[whole].rstrip("\0\ufffd"))
    )


def _begins(path: Path, mark: _Mark) -> bool:
    with suppress(UserError):
        return mark.begins(lines_in(path))
    return False


def _digest(lines: list[str]) -> str:
    return hashlib.blake2b("\n".join(lines).encode(), digest_size=12).hexdigest()
