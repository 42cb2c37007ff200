"""Export a part of an archive, and list the files."""

from datetime import UTC, datetime

from tests.support.commands import frostline
from tests.support.drone.archives import START_S


def export(path, name, *options):
    out = path.parents[1] / name
    frostline("export", path, "--out", out, *options)
    return out


def files_in(out, what=lambda file: file.read_bytes()):
    return {str(file.relative_to(out)): what(file) for file in out.rglob("[!.]*") if file.is_file()}


def at(hour):
    return datetime.fromtimestamp(START_S + hour * 3600, UTC)
