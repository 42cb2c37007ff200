"""Noting the folder of a flight, for later commands to find."""

from pathlib import Path

import click

from frostline.drone.whereabouts import NOTE, note_folder


def keep_note(home: Path, folder: Path) -> None:
    """The survey's file may be on a card that takes no writes, which is no reason to stay on the ground."""
    try:
        note_folder(home, folder)
    except OSError as error:
        click.echo(
            f"frostline: cannot write {home / NOTE} ({error.strerror}), so keep giving --out", err=True
        )
