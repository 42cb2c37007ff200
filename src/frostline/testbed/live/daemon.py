"""A live mesh's daemon: `python -m frostline.testbed.live.daemon RUN PACE`, with no terminal.

PACE is real seconds to a survey hour, `same` for those of last time, or `none` to finish the folder and go.
Whoever starts it hands it the mesh's lock, as its standard input, so that it holds the lock while it lives.
"""

import os
import signal
import sys
import traceback
from pathlib import Path

from frostline.errors import UserError
from frostline.formats.survey import DIRECT
from frostline.formats.survey_file import read_survey
from frostline.inputs.layouts import layout_of_run
from frostline.inputs.links import read_links
from frostline.logs import start_logging
from frostline.record.run_folder import RunFolder
from frostline.sim.scenario.resolved import Basin
from frostline.testbed.live.folder import note_failure, read_checkpoint, save_checkpoint
from frostline.testbed.live.session import LiveSession
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.time_scale import TimeScale


def main() -> None:
    run = Path(sys.argv[1])
    start_logging()
    try:
        _keep(run, sys.argv[2])
    except Exception as error:
        if not isinstance(error, UserError):
            traceback.print_exc()
        saved = read_checkpoint(run)
        saved.failure = str(error).partition("\n")[0] or repr(error)
        try:
            save_checkpoint(run, saved)
        except (OSError, UserError) as unsaved:
            note_failure(run, "; ".join(dict.fromkeys([saved.failure, str(unsaved)])))
        sys.exit(1)


def _keep(run: Path, pace: str) -> None:
    saved = read_checkpoint(run)
    saved.process = os.getpid()
    saved.failure = ""
    note_failure(run, "")
    if pace not in ("same", "none"):
        saved.hour_seconds = float(pace)
    save_checkpoint(run, saved)
    (run / "run.json").unlink(missing_ok=True)
    survey = read_survey(run / "survey.toml")
    positions_m, batteries_j, geography = layout_of_run(run)
    basin = Basin(positions_m, batteries_j, read_links(run / "links.csv", "", survey.deployed), geography)
    time_scale = TimeScale(None, saved.hour_seconds)
    in_lock_step = survey.link_layer != DIRECT
    with MotePool(basin, run / "flash", time_scale.top_rate, None, in_lock_step=in_lock_step) as pool:
        session = LiveSession(RunFolder(run, durable=True), survey, basin, saved, pool, time_scale)
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            signal.signal(number, lambda *_: session.stop())
        session.boot()
        if pace != "none":
            session.serve()
        session.finish()


if __name__ == "__main__":
    main()
