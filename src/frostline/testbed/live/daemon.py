"""The warden's process: `python -m frostline.testbed.live.daemon RUN PACE`, in the background and with no
terminal.

PACE is real seconds to a survey hour, `same` for those of last time, or `none` to finish the folder and go.
Whoever starts it hands it the mesh's lock, as its standard input, so that it holds the lock while it lives.
"""

import os
import signal
import sys
import traceback
from pathlib import Path

from frostline.errors import UserError
from frostline.mote.mote import Mote
from frostline.testbed.live.desk import Desk
from frostline.testbed.live.folder import LiveFolder
from frostline.testbed.live.logbook import Logbook, home_of, open_logbook
from frostline.testbed.live.warden import Warden
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.time_scale import TimeScale


def main() -> None:
    run, pace = Path(sys.argv[1]), sys.argv[2]
    with open_logbook(run) as logbook:
        try:
            _keep(run, logbook, pace)
        except Exception as error:
            if not isinstance(error, UserError):
                traceback.print_exc()
            saved = logbook.checkpoint()
            saved.failure = str(error).partition("\n")[0] or repr(error)
            logbook.save(saved)
            sys.exit(1)


def _keep(run: Path, logbook: Logbook, asked: str) -> None:
    saved = logbook.checkpoint()
    saved.process, saved.failure = os.getpid(), ""
    if asked not in ("same", "none"):
        saved.hour_seconds = float(asked)
    logbook.save(saved)
    folder, pace = LiveFolder(run, saved), TimeScale(None, saved.hour_seconds)
    with MotePool(folder.season.basin, run / "flash", pace.top_rate, None) as pool:
        warden = Warden(pool, folder, logbook, saved)
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            signal.signal(number, lambda *_: warden.stop())
        warden.boot(Mote)
        if asked != "none":
            with Desk(home_of(run)) as desk:
                warden.keep(pace, desk)
        warden.finish()


if __name__ == "__main__":
    main()
