"""What `survey new` and `provision` write, and what they refuse."""

import base64
from dataclasses import astuple, replace
from pathlib import Path
from random import Random

import pytest

from frostline.device.image_flash import ImageFlash
from frostline.device.provision import add_motes
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey, write_survey
from frostline.mote.mote import Mote
from frostline.mote.sizes import shape_of
from tests.support.bench import SIX, Bench
from tests.support.commands import frostline


def test_a_mote_gets_two_keys_and_only_the_owner_can_read_any(tmp_path: Path) -> None:
    bench = Bench(tmp_path)
    survey = read_survey(bench.survey)
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))
    provisioned = read_settings(bench.folder(2) / "mote.toml").config
    assert replace(provisioned, shape=None) == survey.config_of(2)
    assert provisioned.shape == astuple(shape_of(replace(survey.config_of(2), shape=None)))
    given = b"".join(path.read_bytes() for path in bench.folder(2).iterdir())

    def has(key: bytes) -> bool:
        return any(spelt in given for spelt in (key, key.hex().encode(), base64.b64encode(key)))

    assert has(survey.mesh_key) and has(survey.key_of(2))
    assert not any(map(has, [survey.master_key, *map(survey.key_of, (0, 1, 3, 4, 5))]))


def test_each_survey_has_its_own_keys_and_none_is_overwritten(tmp_path: Path) -> None:
    one, other = (Bench(tmp_path / name).survey for name in "ab")
    key = read_survey(one).master_key
    with pytest.raises(UserError, match="exists"):
        frostline("survey", "new", one.parent, *SIX)
    assert read_survey(one).master_key == key != read_survey(other).master_key


def test_the_first_image_is_a_new_motes_and_is_made_only_once(tmp_path: Path, rng: Random) -> None:
    bench = Bench(tmp_path)
    flash = ImageFlash((bench.folder(2) / "first-flash.img").read_bytes())
    config = read_survey(bench.survey).config_of(2)
    assert [Mote(config, flash, rng, 0.0).state.is_first_boot for _ in range(2)] == [True, False]
    told = frostline("provision", bench.survey, "--motes", 2, "--again", "--out", tmp_path / "again").stdout
    assert "given no first image: 2." in told
    assert [path.name for path in (tmp_path / "again" / "2").iterdir()] == ["mote.toml"]


@pytest.mark.parametrize(
    ("options", "mend"),
    [
        (
            "--motes 6 --readings-per-hour 6 --quorum 7 --holders 40",
            "lower --readings-per-hour, or give --quorum",
        ),
        ("--motes 6 --readings-per-hour 2 --quorum 3 --holders 40", "lower --holders"),
        ("--motes 6 --readings-per-hour 6 --quorum 5 --holders 3", "make `quorum` 4 or less"),
        ("--motes 70000 --readings-per-hour 800", "short addresses"),
    ],
)
def test_a_survey_that_could_never_seal_is_refused(tmp_path: Path, options: str, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        frostline("survey", "new", tmp_path / "survey", *options.split())
    assert not any(tmp_path.iterdir())


def test_what_provision_refuses(tmp_path: Path) -> None:
    bench = Bench(tmp_path)
    with pytest.raises(UserError, match="there is no mote 6"):
        frostline("provision", bench.survey, "--motes", "6", "--out", tmp_path / "more")
    with pytest.raises(UserError, match="exists"):
        frostline("provision", bench.survey, "--out", bench.motes)
    write_survey(bench.survey, replace(read_survey(bench.survey), start_unix_s=None))
    with pytest.raises(UserError, match="played in the testbed"):
        frostline("provision", bench.survey, "--out", tmp_path / "more")
    assert not (tmp_path / "more").exists()


def test_settings_that_are_edited_exposed_or_too_new_are_refused(tmp_path: Path) -> None:
    path = Bench(tmp_path).folder(0) / "mote.toml"
    text = path.read_text()
    key = base64.b64encode(read_settings(path).config.own_key).decode()
    for spoilt, mend in [
        (text.replace(key, base64.b64encode(bytes(32)).decode()), "a key or another setting is wrong"),
        (text[:-40], "is damaged or was edited"),
        (text.replace("\nformat = ", "\nformat = 9"), "format 9"),
    ]:
        path.write_text(spoilt)
        with pytest.raises(UserError, match=mend):
            read_settings(path)
    path.write_text(text)
    path.chmod(0o640)
    with pytest.raises(UserError, match="chmod 600"):
        read_settings(path)


def test_no_id_is_given_twice_even_from_an_older_copy_of_the_surveys_file(tmp_path: Path) -> None:
    bench = Bench(tmp_path)
    older = bench.survey.read_bytes()
    frostline("provision", bench.survey, "--add", 2, "--out", bench.motes)
    bench.survey.write_bytes(older)
    frostline("provision", bench.survey, "--add", 1, "--out", bench.motes)
    survey = read_survey(bench.survey)
    assert (survey.deployed, survey.added, bench.survey.stat().st_mode & 0o077) == (6, 3, 0)
    first, last = (read_settings(bench.folder(mote) / "mote.toml").config for mote in (0, 8))
    assert last == replace(first, mote=8, own_key=survey.key_of(8))
    with pytest.raises(UserError, match="only 29,997 ids left"):
        add_motes(bench.survey, 30_000, bench.motes)
