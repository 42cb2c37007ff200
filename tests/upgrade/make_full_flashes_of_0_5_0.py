"""Keep full flashes of release 0.5.0, with their clocks and fates. They are `0.5.0-full-flashes.tar.xz`.

cd RELEASE && PYTHONPATH=$PWD/src:$PWD python THIS_FILE FOLDER && tar -cJf FILE -C FOLDER .
"""

import sys
from contextlib import suppress
from pathlib import Path

from frostline.mote.ports import Refused
from tests.support.stored import seal_all
from tests.upgrade.make_full_flashes import Season


def main(out):
    full = Season()
    for number in range(40):
        full.offer()
        if number == 2:
            seal_all(full.host)
    store = full.host.mote.state.store
    while len(store.chip.free) > 1 or not store.readings.stream.needs_segment(40):
        try:
            full.offer()
        except Refused:
            full.host.wait(52 * 3600)
    season = Season(full)
    season.cut(40)
    season.keep("half-moved", out)
    season.host.wait(52 * 3600)
    while "expired" not in season.fates.values():
        with suppress(Refused):
            season.offer()
    season.keep("expiring", out)  # its sensor has been told, and the readings are yet to be erased


if __name__ == "__main__":
    main(Path(sys.argv[1]))
