"""This release's motes and drone, on the surveys that earlier ones left. make_earlier.py tells how."""

import shutil
from functools import partial

import pytest

from frostline.csv_files import rows_of
from frostline.device.settings_file import read_settings
from frostline.formats.survey import HOUR_S
from tests.support.upgrade.seasons import UpgradedDesk, each_release, source_of

LIVING = range(13)


@pytest.fixture
def desk(release, tmp_path, monkeypatch) -> UpgradedDesk:
    return UpgradedDesk(f"{release}-coded", tmp_path, monkeypatch)


@pytest.mark.slow
@each_release
@pytest.mark.parametrize("quorum", [LIVING[:10], LIVING[3:]], ids=["low", "high"])
def test_a_bare_quorum_gives_all_that_sealed_to_a_new_archive(desk, quorum) -> None:
    assert {source_of(one) for one in desk.that_were("sealed") - desk.fetched} >= {14, *LIVING}
    desk.start(*quorum)
    desk.fly("--trust-clock", out="new")
    own = {one: "pending" for one in desk.that_were("pending") if source_of(one) in quorum}
    assert desk.states("new") == dict.fromkeys(desk.that_were("sealed"), "sealed") | own


@each_release
def test_a_half_decoded_batch_takes_only_its_other_half(desk) -> None:
    """The earlier release fetched mote 0's codewords, and a batch takes two."""
    orphans = {one for one in desk.that_were("sealed") - desk.fetched if source_of(one) == 14}
    desk.start(7)
    desk.fly("--trust-clock", out="new")
    assert len(orphans) >= 3 and not orphans & desk.states("new").keys()
    desk.forget_archives()
    desk.fly("--trust-clock")
    assert orphans <= desk.states().keys()


@pytest.mark.slow
@each_release
def test_the_survey_goes_on_and_only_the_hours_between_two_flights_are_unconfirmed(desk) -> None:
    desk.start(*LIVING)
    assert abs(desk.error_s(2)) < 60, "the drone's setting of its clock is lost"
    desk.wait(2 * HOUR_S)
    assert desk.told_sealed() >= {one for one in desk.fates if source_of(one) in LIVING}
    facts = desk.facts()
    assert not (facts["replaced"] or facts["suspects"])
    first_hour = int(desk.now_s // HOUR_S)
    for mote in range(5):
        desk.seal(mote)
    desk.fly()
    readings, verdicts = desk.export()
    assert readings >= desk.fates.keys()
    assert {hour for hour in verdicts if hour and verdicts[hour] != "complete"} <= {*range(5, first_hour + 1)}
    assert {*verdicts.values()} == {"complete", "unconfirmed"} and max(verdicts) > first_hour + 1


@pytest.mark.slow
@each_release
def test_no_gap_is_read_into_former_salts_but_one_in_the_numbers_shows(desk) -> None:
    """Mote 13 is upgraded and flown while the others still take readings under the earlier release."""
    upgraded_s, desk.now_s = desk.now_s, 12.1 * HOUR_S
    desk.start(13)
    desk.fly("--trust-clock")
    desk.kill(13)
    desk.now_s = upgraded_s
    desk.start(*LIVING)
    for _ in range(2):  # the first is from before any flight has met its source
        desk.offer(3)
        desk.wait(60)
        desk.fly()
    desk.export()
    missing = partial(rows_of, desk.folder / "exports" / "missing.csv")
    assert {row["kind"] for row in missing()} == {"silent"}
    desk.wait(60)
    store = desk.hosts[3].mote.state.store
    desk.offer(3)
    lost = store.readings.stream.end
    desk.offer(3), desk.offer(3)
    desk.hosts[3].flash.program(store.readings.stream._address_of(lost // 4096) + lost % 4096 + 4, bytes(40))
    desk.wait(60)
    desk.fly()
    desk.export()
    assert [(row["mote"], row["readings"]) for row in missing() if row["kind"] != "silent"] == [("3", "1")]


@pytest.mark.slow
@each_release
def test_numbers_count_from_the_upgrade_though_the_first_flight_is_later_and_misses_their_source(desk):
    desk.start(*LIVING)
    for _ in range(2):
        for _ in range(4):
            desk.seal(12)
        desk.fly("--trust-clock", route=range(12))
    desk.export()
    rows = [row for row in rows_of(desk.folder / "exports" / "missing.csv") if row["mote"] == "12"]
    assert {row["kind"] for row in rows} == {"silent", "unchecked"}  # no visit has seen its clock
    assert rows[-1]["kind"] == "silent" and float(rows[-1]["from"]) > desk.now_s / 3_600 - 1


@pytest.mark.slow
@each_release
def test_motes_that_either_release_has_added_join_the_others(desk) -> None:
    desk.provision("--add", 1, "--first-id", 16)
    desk.provision("--add", 1, "--first-id", 17)  # from the survey's file as this release writes it
    configs = [read_settings(desk.folder / f"motes/{mote}/mote.toml").config for mote in (0, 15, 16, 17)]
    assert len({config.shape for config in configs}) == 1
    desk.start(*LIVING, 15, 16, 17)
    assert not desk.hosts[15].mote.clock.is_in_doubt, "its first image was taken for a wiped flash"
    desk.fly("--roll-call", "--give-key", "15-17")
    desk.fly("--roll-call")
    added = {desk.seal(mote) for mote in (15, 16, 17)}
    desk.kill(15, 16, 17)
    desk.fly()
    assert desk.export()[0] == added | desk.fates.keys()


@each_release
def test_a_backup_from_before_the_upgrade_is_upgraded_again(desk) -> None:
    flash = desk.folder / "motes/4/flash"
    shutil.copy(flash, desk.folder / "backup")
    desk.start(4)
    desk.kill(4)
    shutil.copy(desk.folder / "backup", flash)
    desk.start(4)
    desk.fly("--trust-clock")
    assert desk.states().keys() >= {one for one in desk.fates if source_of(one) == 4}
