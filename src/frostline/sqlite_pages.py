"""The rows of a damaged SQLite file, read from its pages (https://sqlite.org/fileformat.html).

SQLite gives up at the first page that it cannot follow, and reads nothing if its schema is damaged. This
follows no tree: it takes whatever looks like a row, of any table. The caller must check each.
"""

import struct
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO

PAGE_BYTES = 4096  # of every SQLite file that Frostline makes
_TABLE_LEAF = 0x0D
_INDEX_LEAF = 0x0A
_INDEX_BRANCH = 0x02
_LOCAL_MAX = PAGE_BYTES - 35  # of a record's bytes in its own page
_LOCAL_MIN = (PAGE_BYTES - 12) * 32 // 255 - 23
_OVERFLOW_BYTES = PAGE_BYTES - 4
_INTEGER_BYTES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}  # by serial type
_FLOAT = 7
_NONSENSE = IndexError, ValueError, OverflowError, struct.error
_CONSTANTS = {0: None, 8: 0, 9: 1}

Row = tuple[Any, ...]


def rows_in(path: Path) -> Iterator[tuple[int, Row]]:
    """Each with the number of its page, from 1."""
    return ((page, row) for page, _, row in cells_in(path, [_TABLE_LEAF]))


def cells_in(
    path: Path,
    kinds: Container[int] = (_TABLE_LEAF, _INDEX_LEAF, _INDEX_BRANCH),
    only: Iterable[int] | None = None,
) -> Iterator[tuple[int, int | None, Row]]:
    """The rows of tables and the short entries of indexes, from all pages or `only` these.

    Each comes after the number of its page and its rowid, which is None for an entry of an index.
    """
    pages = -(-path.stat().st_size // PAGE_BYTES)
    with path.open("rb") as file:
        for number in range(2, pages + 1) if only is None else only:  # the first has the schema
            page = _page(file, number)
            if page and page[0] in kinds:
                child = 4 * (page[0] == _INDEX_BRANCH)  # bytes of a page number, in the head and each cell
                for place in range(min(int.from_bytes(page[3:5]), PAGE_BYTES // 2)):
                    pointer = 8 + child + 2 * place
                    at = int.from_bytes(page[pointer : pointer + 2]) + child
                    with suppress(*_NONSENSE):
                        if page[0] == _TABLE_LEAF:
                            yield number, *_row(file, pages, page, at)
                        else:
                            size, at = _varint(page, at)
                            yield number, None, _values(page[at : at + size])


def hidden_rows_in(path: Path) -> Iterator[tuple[int, Row]]:
    """What look like rows on pages whose own kind or count of rows denies them, each after its rowid.

    Damage to those few bytes would otherwise cost the whole page. Most are nonsense, or have been deleted.
    """
    pages = -(-path.stat().st_size // PAGE_BYTES)
    with path.open("rb") as file:
        for number in range(2, pages + 1):
            if (page := _page(file, number))[0] not in (_INDEX_LEAF, _INDEX_BRANCH):
                pointer = 8 + 2 * int.from_bytes(page[3:5]) * (page[0] == _TABLE_LEAF)
                while pointer < (at := int.from_bytes(page[pointer : pointer + 2])) < PAGE_BYTES:
                    pointer += 2
                    with suppress(*_NONSENSE):
                        yield _row(file, pages, page, at)


def _row(file: BinaryIO, pages: int, page: bytes, at: int) -> tuple[int, Row]:
    size, at = _varint(page, at)
    rowid, at = _varint(page, at)
    return rowid, _values(_record(file, pages, page, at, size))


def _page(file: BinaryIO, number: int) -> bytes:
    file.seek((number - 1) * PAGE_BYTES)
    return file.read(PAGE_BYTES)


def _record(file: BinaryIO, pages: int, page: bytes, at: int, size: int) -> bytes:
    if size <= _LOCAL_MAX:
        return page[at : at + size]
    local = _LOCAL_MIN + (size - _LOCAL_MIN) % _OVERFLOW_BYTES
    local = local if local <= _LOCAL_MAX else _LOCAL_MIN
    pieces, following = [page[at : at + local]], int.from_bytes(page[at + local : at + local + 4])
    for _ in range(min(-((local - size) // _OVERFLOW_BYTES), pages)):
        if not 1 < following <= pages:
            raise ValueError("the rest of a record is lost")
        page = _page(file, following)
        pieces.append(page[4:])
        following = int.from_bytes(page[:4])
    return b"".join(pieces)[:size]


def _values(record: bytes) -> Row:
    values: list[Any] = []
    body, at = _varint(record, 0)
    header_bytes = body
    while at < header_bytes:
        kind, at = _varint(record, at)
        if kind in _CONSTANTS:
            size, value = 0, _CONSTANTS[kind]
            values.append(value)
        elif size := _INTEGER_BYTES.get(kind, 0):
            values.append(int.from_bytes(record[body : body + size], signed=True))
        elif kind == _FLOAT:
            size = 8
            values += struct.unpack_from(">d", record, body)
        else:
            size = max(kind - 12, 0) // 2
            raw = record[body : body + size]
            values.append(raw.decode() if kind % 2 else raw)
        body += size
    return tuple(values)


def _varint(raw: bytes, at: int) -> tuple[int, int]:
    value = 0
    for end in range(at, at + 8):
        value = value << 7 | raw[end] & 0x7F
        if raw[end] < 0x80:
            return value, end + 1
    return value << 8 | raw[at + 8], at + 9
