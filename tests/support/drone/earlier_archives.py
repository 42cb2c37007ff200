"""Check what an archive of an earlier release holds."""

from frostline.csv_files import rows_of


def files_in(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def assert_has(exports, then, *names):
    for name in names:
        old, new = rows_of(then / name), rows_of(exports / name)
        assert sorted([row[key] for key in old[0]] for row in new) == sorted([*row.values()] for row in old)
