"""A live mesh's folder: a run's folder that can be finished and then reopened.

Its CSV files only grow, and each checkpoint notes their sizes. Reopening cuts them back to those, which drops
both the half-written rows of a killed warden and what finishing added. The ledger is copied from the logbook.
"""

import os
import secrets
import shutil
from pathlib import Path

from frostline.drone.rosters import Rosters
from frostline.errors import UserError, writing
from frostline.formats.survey import FLASH_BYTES
from frostline.formats.survey_file import read_survey
from frostline.testbed.live.logbook import Checkpoint, create_logbook, home_of
from frostline.testbed.process import machine
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.scenario import csv_inputs
from frostline.testbed.scenario.resolved import Basin, ResolvedScenario

_OWNER_ONLY = 0o700


def deploy(run: Path, season: ResolvedScenario, protocol: str, hour_seconds: float) -> None:
    """Make the folder of a mesh that has yet to boot."""
    if run.is_file():
        raise UserError(f"{run} is a file; name a folder for the mesh, and give a scenario with --scenario")
    if run.exists() and any(run.iterdir()):
        raise UserError(f"{run} is neither empty nor a live mesh; choose another folder")
    machine.require_disk(run, len(season.basin) * FLASH_BYTES)
    survey = season.survey(protocol, secrets.token_bytes(32))
    with writing(run):
        home_of(run).mkdir(_OWNER_ONLY, parents=True)
        run.chmod(_OWNER_ONLY)  # for the keys in survey.toml
    RunFolder(run, season, survey)
    sizes = {path.name: path.stat().st_size for path in run.glob("*.csv") if path.name != "ledger.csv"}
    create_logbook(run, Checkpoint(season.seed, hour_seconds, Rosters.at_deployment(survey.deployed), sizes))


class LiveFolder(RunFolder):
    def __init__(self, path: Path, checkpoint: Checkpoint) -> None:
        """Reopen the folder as it was at the checkpoint."""
        self.path = path
        self._survey = self.survey = survey = read_survey(path / "survey.toml")
        for name, size in checkpoint.sizes.items():
            if (path / name).stat().st_size < size:
                raise UserError(f"{path / name} has been cut short; restore it, or start a new mesh")
        (path / "run.json").unlink(missing_ok=True)
        for name, size in checkpoint.sizes.items():
            os.truncate(path / name, size)
        shutil.rmtree(path / "flights" / str(checkpoint.flights), ignore_errors=True)
        basin = Basin(
            *csv_inputs.read_layout(path / "motes.csv", ""),
            csv_inputs.read_links(path / "links.csv", "", survey.deployed),
        )
        self._season = self.season = ResolvedScenario(
            survey.name, checkpoint.seed, 0, survey.readings_per_hour, basin
        )

    def sync(self, sizes: dict[str, int]) -> None:
        """Bring `sizes` up to date, and see that those bytes are on disk."""
        for name, size in sizes.items():
            sizes[name] = (self.path / name).stat().st_size
            if sizes[name] != size:
                with (self.path / name).open("rb") as file:
                    os.fsync(file)

    def snapshot(self, number: int) -> Path:
        return home_of(self.path) / "snapshots" / str(number)
