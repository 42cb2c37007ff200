"""Motes that have lost a longer window erase no page that the deadline counts on (M67, M80, M81)."""

from contextlib import suppress
from random import Random

import pytest

from frostline.device.first_image import first_image
from frostline.device.folder import MoteFolder
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from tests.support.commands import frostline
from tests.support.statements import Field

pytestmark = pytest.mark.slow

_K = 200


def rolled_back(folder, patch, to_first_images=False):
    """A field whose flashes have lost a change of the window from 2 hours to 15, and its deadline."""
    options = "--motes", 6, "-k", _K, "--quorum", 4, "--holders", 3, "--window-hours", 2
    field = Field(folder, patch, options)
    frostline("survey", "change", field.survey, "--window-hours", 15)
    field.wait(60)
    backups = {mote: bytes(host.flash.image) for mote, host in field.hosts.items()}
    due_at = field.facts("--trust-clock")["next_flight"]["due_at"]
    assert due_at >= 15
    field.kill(*field.all)
    for mote in field.all:
        own = MoteFolder(folder / f"motes/{mote}")
        if to_first_images:
            own.flash.unlink()
            own.first_image.write_bytes(first_image(field.settings.config_of(mote)))
        else:
            own.flash.write_bytes(backups[mote])
    field.start(*field.all)
    return field, due_at


def log_until(field, hour, per_hour):
    rng = Random(field.now_s)
    while field.now_s < hour * HOUR_S:
        for _ in range(per_hour // 20):
            with suppress(Refused):
                field.awake()[0].offer(rng.randbytes(63) + b"\1")
        field.wait(HOUR_S / 20)


def lost_by_a_flight(field):
    field.note_seals()
    field.fly("--trust-clock")
    return field.sealed_s.keys() - field.export()[0]


@pytest.mark.parametrize("has_a_short_flight", [False, True])
def test_a_visit_to_one_mote_lets_no_other_erase_what_is_owed(tmp_path, monkeypatch, has_a_short_flight):
    field, due_at = rolled_back(tmp_path, monkeypatch)
    log_until(field, 7, 480)
    if has_a_short_flight:
        due_at = field.facts("--trust-clock", route=[5])["next_flight"]["due_at"]
    log_until(field, due_at - 0.5, 480)
    assert not lost_by_a_flight(field)


def test_motes_with_their_first_images_again_erase_nothing_that_is_owed(tmp_path, monkeypatch):
    field, due_at = rolled_back(tmp_path, monkeypatch, to_first_images=True)
    log_until(field, due_at - 0.5, 480)
    assert not lost_by_a_flight(field)
