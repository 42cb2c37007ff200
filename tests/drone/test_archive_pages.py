"""Reading rows from the pages of a damaged file."""

from pathlib import Path

from frostline.drone.archive.tables import PAGE_BYTES
from frostline.sqlite_pages import rows_in


def test_a_row_with_a_huge_size_is_passed_over(tmp_path: Path) -> None:
    huge = bytes([20, 1, 20]) + (b"\xff" * 8 + b"\xfe") * 2 + b"\x07"  # two blobs, and then a float
    sound = bytes([3, 2, 2, 1, 42])
    header = b"\x0d\0\0\0\x02\0\0\0" + bytes([0, 12, 0, 12 + len(huge)])
    path = tmp_path / "archive.sqlite"
    path.write_bytes(bytes(PAGE_BYTES) + (header + huge + sound).ljust(PAGE_BYTES, b"\0"))
    assert list(rows_in(path)) == [(2, (42,))]
