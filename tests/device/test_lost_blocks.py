"""Real daemons whose flash loses its oldest block of pages while they are down."""

import time
from itertools import cycle
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.bench import PATIENCE_S, SIX, SPEED, Bench, blocks_of_stream, wait_until
from tests.support.commands import frostline

pytestmark = pytest.mark.usefixtures("met_at_once")

SOUND = 0, 1, 2, 3  # a majority, or nothing would seal until the drone had ended the others' doubt
STRUCK = 4, 5, 6  # a quorum
FILLS = b"\xff", b"\0", b"\xff"  # what the lost block of each struck mote reads as
_OLD_HOURS = 3.7  # by then the first round has left a window of 2 hours


def seal(bench: Bench, *motes: int) -> set[str]:
    readings = {bench.sensor(mote).submit(b"frost"): mote for mote in motes}
    assert all(bench.sensor(mote).wait(reading, PATIENCE_S) == "sealed" for reading, mote in readings.items())
    return set(readings)


@pytest.mark.longest
def test_the_hour_of_a_reading_that_went_with_it_is_not_complete(tmp_path: Path, rng) -> None:
    with Bench(tmp_path, [*SIX, "--motes", 7, "--window-hours", 2]) as bench:
        start_unix_s = read_survey(bench.survey).start_unix_s
        bench.start(*SOUND, *STRUCK)
        first_hour = int((time.time() - start_unix_s) * SPEED / HOUR_S)
        first = seal(bench, SOUND[-1])
        for mote in STRUCK:
            for _ in range(BLOCK_BYTES // 64 // len(STRUCK)):
                bench.sensor(mote).submit(rng.randbytes(64))
        wait_until(lambda: (time.time() - start_unix_s) * SPEED > _OLD_HOURS * HOUR_S, "the window passes")
        last = seal(bench, *STRUCK)  # so each has its vote in the last round on flash
        bench.kill(*STRUCK)
        # The others lose it too, or the struck would refill from them.
        for mote, fill in zip(STRUCK + SOUND, cycle(FILLS)):
            with (bench.folder(mote) / "flash").open("r+b") as flash:
                oldest, _, *_ = blocks_of_stream(flash.read(), "pages")
                flash.seek(oldest * BLOCK_BYTES)
                flash.write(fill * BLOCK_BYTES)
        bench.start(*STRUCK)
        seal(bench, *STRUCK)  # that round proves continuity
        bench.kill(*SOUND)
        options = "--radio", bench.radio, "--out", tmp_path / "drone", "--wait", 2
        assert "0 current (a quorum is 3), 3 behind" in frostline("fly", bench.survey, *options).output
    with open_archive(tmp_path / "drone" / "archive.sqlite") as archive:
        returned = {one.reading for one in archive.readings()}
        assert last <= returned and not first & returned
        assert archive.judged()[first_hour].verdict == "unconfirmed"
        assert "may have been erased" in archive.early_lines()[0]
