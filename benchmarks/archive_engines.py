"""The readings of an archive in other engines: their size, reads and an export (journal/archive-blocks.md).

    python -m benchmarks.archive_engines ARCHIVE FOLDER

Both reads end in Python's objects, as `load` needs them. Only Parquet's pages and the archive's blocks are
checked against checksums of the program's asking; DuckDB always checks its own. It needs the extra `bench`.
"""

import sqlite3
import sys
import time
from pathlib import Path

import duckdb
import pyarrow as pa
from pyarrow import parquet

from frostline.drone.archive import open_archive

MOTE = 17
COLUMNS = "reading", "mote", "at_s", "payload", "state", "batch", "flight"


def measure(name, size, one, everything):
    cells = []
    for read in one, everything:
        began_s = time.process_time()
        cells.append((read(), time.process_time() - began_s))
    (few, one_s), (readings, all_s) = cells
    print(
        f"{name:28} {size / readings:5.0f} B  {few:,} in {one_s:.3f} s  {readings:,} in {all_s:.1f} s",
        flush=True,
    )


def clock(name, work):
    began_s = time.time()
    work()
    print(f"{name:28} {time.time() - began_s:5.1f} s", flush=True)


def counted(tables):
    return sum(len([one.to_numpy(zero_copy_only=False) for one in table.columns][-1]) for table in tables)


def main(path, folder):
    folder.mkdir()
    pa.set_cpu_count(1)
    with open_archive(path) as archive:
        motes = archive.sources()
        measure(
            "blocks, with all else",
            path.stat().st_size,
            lambda: len(archive.columns_of(MOTE).at_s),
            lambda: sum(len(archive.columns_of(mote).at_s) for mote in motes),
        )
        every = map(archive.columns_of, motes)
        table = pa.concat_tables(pa.table({key: getattr(one, key) for key in COLUMNS}) for one in every)
    table, files, first = table.sort_by([("flight", "ascending"), ("mote", "ascending")]), [], 0
    for count in table["flight"].value_counts().field("counts").to_pylist():
        files.append(folder / f"{len(files)}.parquet")
        parquet.write_table(
            table.slice(first, count), files[-1], 1_200, compression="zstd", write_page_checksum=True
        )
        first += count
    measure(
        "Parquet, a file a flight",
        sum(file.stat().st_size for file in files),
        lambda: counted(
            [parquet.read_table(files, filters=[("mote", "=", MOTE)], page_checksum_verification=True)]
        ),
        lambda: counted(parquet.read_table(file, page_checksum_verification=True) for file in files),
    )
    clock("  as one table of pandas", lambda: parquet.read_table(files).to_pandas())
    with duckdb.connect(duck := folder / "duck", config={"threads": 1}) as connection:
        connection.from_arrow(table).create("readings")
    with duckdb.connect(duck, config={"threads": 1}) as connection:
        measure(
            "DuckDB",
            duck.stat().st_size,
            lambda: counted(connection.sql(f"FROM readings WHERE mote = {MOTE}").arrow()),
            lambda: counted(connection.sql("FROM readings").arrow()),
        )
        as_text = connection.sql("SELECT * REPLACE (hex(payload) AS payload) FROM readings")
        clock("  as CSV", lambda: as_text.write_csv(str(folder / "readings.csv")))
    with sqlite3.connect(rows := folder / "rows") as connection:
        connection.execute(f"CREATE TABLE readings ({', '.join(COLUMNS)})")
        for batch in table.to_batches(100_000):
            values = zip(*batch.to_pydict().values(), strict=True)
            connection.executemany("INSERT INTO readings VALUES (?, ?, ?, ?, ?, ?, ?)", values)
        connection.execute("CREATE INDEX by_mote ON readings (mote)")
    measure(
        "SQLite's rows, unchecked",
        rows.stat().st_size,
        lambda: len(connection.execute("SELECT * FROM readings WHERE mote = ?", (MOTE,)).fetchall()),
        lambda: sum(1 for _ in connection.execute("SELECT * FROM readings")),
    )


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
