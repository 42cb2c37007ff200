"""An operator's plausible mistakes. Each is refused or harmless (docs/promises.md, "What safety assumes")."""

import errno
import os
import re
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import pytest

from frostline.device.ledger import LEDGER_FILE
from frostline.drone.archive import open_archive
from frostline.drone.page_cover import undated_s
from frostline.drone.runs import MoteLog
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitClient
from frostline.errors import UserError
from frostline.formats.page_log import pack_item
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.mote.roster import parts_of
from frostline.mote.time.clock import LAST_S
from tests.support.bench import SIX
from tests.support.commands import frostline, program
from tests.support.desk import Desk
from tests.support.small_mesh import contents
from tests.support.stages import stage_of

ALL = range(6)
MONTH_HOURS = 720
MINUTE_S = 60
FIRST_ROUND_HOURS = 1  # by then it is over


@pytest.fixture
def new(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return Desk(tmp_path, monkeypatch)


@pytest.fixture
def desk(new: Desk) -> Desk:
    new.provision()
    new.start(*ALL)
    return new


def images_in(folder: Path) -> list[int]:
    return sorted(int(path.parent.name) for path in folder.glob("*/first-flash.img"))


def lost_s(desk: Desk, mote: int) -> float:
    """The date that its flash gives its last loss, as the drone would take it."""
    entries = desk.hosts[mote].mote.state.pages.entries(0)
    log = MoteLog.of(
        b"".join(pack_item(one.record, one.marks) for one in entries), LAST_S, desk.now_s - 48 * HOUR_S
    )
    return undated_s(log.runs[-1].since_s, rosters_of(desk).clocks.slow_clocks)


def rosters_of(desk: Desk) -> SurveyState:
    with open_archive(desk.folder / "drone" / "archive.sqlite") as archive:
        return archive.rosters()


@pytest.mark.slow
def test_a_survey_that_is_deployed_at_leisure_is_complete_at_its_first_flight(new: Desk) -> None:
    new.until(20)
    new.provision("--motes", "0-4")
    new.start(*range(5))
    reading = new.seal(2)
    new.provision("--motes", 5)
    new.start(5)
    facts = new.facts()
    assert facts["complete"] and facts["motes"]["current"] == 6 and not facts["clock"]["not_set"]
    assert reading in new.export()[0]
    new.wait(49 * HOUR_S)
    facts = new.facts()
    assert facts["complete"] and facts["motes"]["current"] == 6


# The survey's file


@pytest.mark.slow
@pytest.mark.parametrize(
    "line",
    [
        "window_hours = 480",
        "deployed = 9",
        "added = 3",
        "quorum = 2",
        "holders = 2",
        "readings_per_hour = 5",
        "start_unix_s = 1700000000",
        "clock_speed = 2.0",
        'protocol = "gossip"',
        'link_layer = "tsch"',
        f'master_key = "{"00" * 32}"',
        "# mac",
    ],
)
def test_no_command_takes_a_surveys_file_that_was_edited(desk: Desk, line: str) -> None:
    desk.seal(2)
    written = desk.survey.read_text()
    key = re.findall(r"\w+", line)[0]
    desk.survey.write_text(re.sub(rf"(?m)^{key} = .*\n", "", written) + line + "\n")
    for command in desk.fly, lambda: desk.provision("--motes", "6-8"), lambda: desk.provision("--add", 1):
        with pytest.raises(UserError, match="was edited"):
            command()
    assert not (desk.folder / "drone").exists() and not (desk.folder / "motes" / "6").exists()
    desk.survey.write_text(f"# Put back, with a note.\n{written}")
    assert desk.fly().exit_code == 0


def test_a_surveys_file_from_before_motes_were_added_loses_none_of_them(desk: Desk) -> None:
    backup = desk.survey.read_bytes()
    desk.provision("--add", 1)
    desk.start(6)
    assert desk.facts("--roll-call")["roster"]["motes"] == 7
    desk.survey.write_bytes(backup)
    assert desk.facts("--roll-call")["roster"] == {"version": 1, "motes": 7, "called": True}
    desk.forget_archives()
    assert "heard motes 6, which this survey's file lacks" in desk.fly(out="another").stdout


# Provisioning


def copy_the_file(desk: Desk) -> Path:
    (desk.folder / "safe").mkdir()
    return Path(shutil.copy2(desk.survey, desk.folder / "safe"))


def copy_the_folder(desk: Desk) -> Path:
    return Path(shutil.copytree(desk.survey.parent, desk.folder / "safe")) / "survey.toml"


@pytest.mark.slow
@pytest.mark.parametrize("back_up", [copy_the_file, copy_the_folder])
@pytest.mark.parametrize("where", ["elsewhere", "in place"])
def test_boards_that_are_provisioned_again_from_a_backup_vouch_for_nothing(new: Desk, back_up, where) -> None:
    backup = back_up(new)
    new.provision()
    new.start(*ALL)
    if where == "in place":
        shutil.rmtree(new.survey.parent)
        backup = Path(shutil.copytree(backup.parent, new.survey.parent)) / backup.name
    told = new.provision("--motes", "3-5", "--again", survey=backup, out="again")  # the old boards still vote
    new.seal(2)
    new.kill(*ALL)
    new.start(3, 4, 5, out="again")
    assert new.facts()["motes"] == {"current": 0, "behind": 3, "silent": 3}
    assert "complete" not in new.verdicts() and "no first image: 3, 4, 5" in told


@pytest.mark.parametrize("changes", [1, 2, 3])
def test_a_restore_that_leaves_the_other_files_alone_is_a_copy_too(new: Desk, changes: int) -> None:
    """As by `rsync -a`, or `git checkout`."""
    backup = copy_the_folder(new).parent
    new.provision()
    for _ in range(1, changes):
        new.provision("--add", 1)
    for file in backup.iterdir():
        if file.read_bytes() != new.survey.with_name(file.name).read_bytes():
            shutil.copy2(file, new.survey.parent)
    with pytest.raises(UserError, match="give a --first-id"):
        new.provision("--add", 1, out="again")
    new.provision("--motes", "3-5", "--again", out="again")
    assert not images_in(new.folder / "again")


@pytest.mark.parametrize("back_up", [lambda desk: desk.survey, copy_the_folder])
def test_an_id_is_given_to_a_second_board_only_on_the_operators_word(new: Desk, back_up) -> None:
    """Two boards under one id would both be counted in a seal."""
    survey = back_up(new)
    new.provision("--motes", "0-2")
    with pytest.raises(UserError, match=r"mote 2 .* --again"):
        new.provision("--motes", "2-3", survey=survey, out="again")
    assert not (new.folder / "again").exists()
    new.provision("--motes", 2, "--again", survey=survey, out="again")
    assert [path.name for path in (new.folder / "again" / "2").iterdir()] == ["mote.toml"]


@pytest.mark.slow
@pytest.mark.parametrize("met_at", [0.1, FIRST_ROUND_HOURS])
@pytest.mark.parametrize("lead_hours", [0, -0.5])
def test_the_drone_knows_a_first_image_that_was_put_back(new: Desk, lead_hours: float, met_at: float) -> None:
    """Even if it first meets it with a slow clock, by which the new flash is older than the seal."""
    new.provision()
    shutil.copytree(new.folder / "motes", new.folder / "backup")
    new.start(*ALL)
    new.until(met_at)
    assert new.fly().exit_code == 0
    new.seal(2)
    new.kill(*ALL)
    new.start(3, 4, 5, out="backup")
    assert "motes 3, 4, 5 have another flash" in new.fly(lead_hours=lead_hours).stdout
    for _ in range(2):
        assert new.facts()["motes"]["current"] == 0 and "complete" not in new.verdicts()
    new.wait(50 * HOUR_S)
    assert new.facts()["motes"]["current"] == 3


@pytest.mark.slow
def test_it_knows_them_even_if_all_were_put_back_and_have_run_a_first_round(new: Desk) -> None:
    new.provision()
    shutil.copytree(new.folder / "motes", new.folder / "backup")
    new.start(*ALL)
    new.fly()
    new.seal(2)
    new.kill(*ALL)
    new.start(*ALL, out="backup")
    new.wait(FIRST_ROUND_HOURS * HOUR_S)
    assert all(host.mote.state.is_first_boot for host in new.hosts.values())
    assert new.facts()["motes"]["current"] == 0 and "complete" not in new.verdicts()


@pytest.mark.slow
@pytest.mark.parametrize("others", ["are dead", "are cut off", "run rounds with them"])
def test_a_quorum_that_is_set_up_again_before_any_flight_vouches_for_nothing(
    tmp_path, monkeypatch, others: str
) -> None:
    new = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    new.provision()
    shutil.copytree(new.folder / "motes", new.folder / "backup")
    new.start(*ALL)
    new.seal(2)
    new.kill(*ALL)
    new.start(3, 4, 5, out="backup")
    if others != "are dead":
        new.start(0, 1, 2)
        new.apart = {0, 1, 2} if others == "are cut off" else set()
        new.wait(2 * HOUR_S)
    facts = new.facts("--trust-clock", route=[3, 4, 5])
    assert facts["motes"]["current"] == 0 and "complete" not in new.verdicts()


def test_a_flight_before_the_first_round_costs_no_verdict_for_good(desk: Desk) -> None:
    desk.fly()
    desk.seal(2)
    facts = desk.facts()
    assert facts["complete"] and facts["motes"]["current"] == 6 and desk.verdicts() == {"complete"}


def test_images_that_were_put_back_before_any_flight_hide_nothing_that_others_hold(new: Desk) -> None:
    """The drone meets those motes first, and they are a quorum."""
    new.provision()
    shutil.copytree(new.folder / "motes", new.folder / "backup")
    new.start(*ALL)
    reading = new.seal(2)
    new.kill(3, 4, 5)
    new.start(3, 4, 5, out="backup")
    new.apart = {3, 4, 5}
    new.fly(route=[3, 4, 5, 0, 1, 2])
    assert reading in new.export()[0]


@pytest.mark.parametrize("back_up", [copy_the_file, copy_the_folder])
def test_a_backup_gives_no_id_a_second_time(desk: Desk, back_up) -> None:
    backup = back_up(desk)
    assert "New motes: 6." in desk.provision("--add", 1)
    with pytest.raises(UserError, match="give a --first-id"):
        desk.provision("--add", 1, survey=backup, out="again")
    with pytest.raises(UserError, match="--first-id 6 or more"):
        desk.provision("--add", 1, "--first-id", 5, survey=backup, out="again")
    assert not (desk.folder / "again").exists()
    assert "New motes: 20." in desk.provision("--add", 1, "--first-id", 20, survey=backup, out="again")
    with pytest.raises(UserError, match="give a --first-id"):  # the original may have given 21 since
        desk.provision("--add", 1, survey=backup, out="again")
    with pytest.raises(UserError, match="--first-id 21 or more"):
        desk.provision("--add", 1, "--first-id", 20, survey=backup, out="again")
    assert "New motes: 21." in desk.provision("--add", 1, "--first-id", 21, survey=backup, out="again")
    desk.provision("--motes", "0,6", "--again", survey=backup, out="again")
    assert images_in(desk.folder / "again") == [20, 21]


def test_the_original_makes_no_second_image_for_a_mote_that_a_copy_added(desk: Desk) -> None:
    desk.provision("--add", 1, "--first-id", 6, survey=(copy := copy_the_folder(desk)))
    shutil.copy(copy, desk.survey)
    with pytest.raises(UserError, match="--again"):
        desk.provision("--motes", 6, out="again")
    desk.provision("--motes", 6, "--again", out="again")
    assert not images_in(desk.folder / "again")


def test_the_original_adds_no_such_id_once_its_drone_has_met_a_mote_that_a_copy_added(desk: Desk) -> None:
    desk.provision("--add", 1, "--first-id", 6, survey=copy_the_folder(desk))
    desk.start(6)
    desk.fly("--trust-clock")
    for word in (), ("--first-id", 6):
        with pytest.raises(UserError, match="the archive has mote 6"):
            desk.provision("--add", 1, *word, out="again")
    assert "New motes: 7." in desk.provision("--add", 1, "--first-id", 7, out="again")


@pytest.mark.parametrize(("options", "motes"), [((), list(ALL)), (("--add", 2), [6, 7])])
def test_provisioning_onto_a_full_disk_can_be_done_again(new: Desk, monkeypatch, options, motes) -> None:
    """The disk fills at each file in turn, until there is room for all."""
    before, sync = contents(new.folder), os.fsync
    for room in count():
        files = count()

        def fill(file, room: int = room, files: count = files) -> None:
            if not isinstance(file, int) and next(files) >= room:  # a number is a folder's
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            sync(file)

        monkeypatch.setattr(os, "fsync", fill)
        try:
            new.provision(*options)
            break
        except UserError as error:
            assert "make room" in str(error) and contents(new.folder) == before
    assert room > 2 * len(motes) and images_in(new.folder / "motes") == motes
    assert read_survey(new.survey).motes == motes[-1] + 1


@pytest.mark.parametrize("is_unmarked", [False, True])
def test_the_ledger_of_a_new_survey_does_not_vouch_for_a_restored_file(new: Desk, is_unmarked: bool) -> None:
    new.provision()
    backup = new.survey.read_bytes()
    shutil.rmtree(new.survey.parent)
    frostline("survey", "new", new.survey.parent, *SIX)
    if is_unmarked:
        unmark_ledger(new)
    new.survey.write_bytes(backup)
    with pytest.raises(UserError, match="--again"):
        new.provision(out="again")
    with pytest.raises(UserError, match="--first-id"):
        new.provision("--add", 1, out="again")
    new.provision("--again", out="again")
    new.provision("--add", 1, "--first-id", 9, out="again")
    assert images_in(new.folder / "again") == [9]


def unmark_ledger(desk: Desk) -> None:
    """As earlier versions wrote it."""
    path = desk.survey.with_name(LEDGER_FILE)
    path.write_text(re.sub("# of survey .*\n", "", path.read_text()))


def test_a_ledger_of_an_earlier_version_is_still_the_original(new: Desk) -> None:
    new.provision("--motes", "0-4")
    unmark_ledger(new)
    new.provision("--motes", 5)
    assert images_in(new.folder / "motes") == [*ALL]


@pytest.mark.slow
@pytest.mark.parametrize("call", ["open", "replace", "fsync"])
def test_a_disk_that_is_full_at_any_one_step_costs_no_first_image(tmp_path, monkeypatch, call: str) -> None:
    real = getattr(os, call)
    for step in count():
        desk, calls = Desk(tmp_path / str(step), monkeypatch), count()

        def fill(*words, step=step, calls=calls, **keys):
            if next(calls) == step:
                raise OSError(errno.ENOSPC, "No space left on device")
            return real(*words, **keys)

        with pytest.MonkeyPatch.context() as patch, suppress(UserError, OSError):
            patch.setattr(os, call, fill)
            desk.provision("--motes", "0-1")
        for mote in 0, 1:
            if not (desk.folder / f"motes/{mote}/mote.toml").exists():
                desk.provision("--motes", mote)
            with pytest.raises(UserError, match="provisioned before"):
                desk.provision("--motes", mote, out="again")
        assert images_in(desk.folder / "motes") == [0, 1]
        if next(calls) <= step:
            break


# Lists of motes


def test_every_mote_of_a_repeated_option_is_taken(desk: Desk) -> None:
    desk.kill(4, 5)
    desk.fly("--trust-clock", "--retire", 4, "--retire", 5)
    assert rosters_of(desk).members.retired == {4, 5}


def test_a_list_with_no_mote_is_refused(desk: Desk) -> None:
    """As from a variable of the shell that is not set."""
    with pytest.raises(UserError, match="--retire has ''"):
        desk.fly("--retire", "", "--new-key")


# The drone's clock


def test_a_slow_clock_does_not_date_a_wipe(desk: Desk) -> None:
    """The drone has no battery for its clock, and takes off at the time of its last landing."""
    desk.until(1.1)
    desk.fly()
    landed_s = desk.now_s
    desk.until(2.05)
    desk.seal(2)
    desk.kill(*ALL)
    desk.wipe(3, 4, 5)
    desk.start(3, 4, 5)
    slow = desk.fly(lead_hours=(landed_s - desk.now_s) / HOUR_S)
    errors_s = [abs(desk.error_s(mote)) for mote in (3, 4, 5)]
    assert "complete" not in desk.verdicts()
    assert desk.facts()["motes"]["current"] == 0 and "complete" not in desk.verdicts()
    assert max(errors_s) < MINUTE_S and slow.exit_code == 1 and "confirms no hour: only 0 of 3" in slow.stdout
    assert min(lost_s(desk, mote) for mote in (3, 4, 5)) > 2.05 * HOUR_S


@pytest.mark.slow
@pytest.mark.parametrize("lead_hours", [MONTH_HOURS, 0.02, -0.02])
def test_a_clock_that_the_motes_dispute_collects_all_and_changes_nothing(desk: Desk, lead_hours) -> None:
    desk.seal(2)
    desk.kill(5)
    assert desk.facts("--roll-call")["roster"]["version"] == 1
    sealed = desk.seal(3)
    desk.frozen = {0, 1}
    young = desk.awake()[2].offer()
    doubted = desk.fly("--roll-call", lead_hours=lead_hours)
    readings, hours = desk.export()
    desk.wait(600)
    assert max(abs(desk.error_s(mote)) for mote in (2, 3, 4)) < MINUTE_S
    assert (young, "expired") not in desk.hosts[2].notices
    assert {sealed, young} <= readings and "complete" not in hours.values()
    assert (
        doubted.exit_code == 1
        and "CHECK CLOCK: the flight has no date" in doubted.stdout
        and "undated" in doubted.stdout
    )
    with open_archive(desk.folder / "drone" / "archive.sqlite") as archive:
        heard_s = [row.heard_s for row in archive.health()] + [
            row.health.heard_s for row in archive.motes()[:5]
        ]
        assert (
            max(heard_s) < archive.flights()[0].at_s + MINUTE_S
            and archive.rosters().members.standing.version == 1
        )
    desk.frozen = set()
    assert desk.fly().exit_code == 0 and desk.verdicts() == {"complete"}


@pytest.mark.slow
def test_a_roster_is_closed_only_at_a_time_that_is_trusted(desk: Desk) -> None:
    """Dated too early, its closing would make a mote that it left out current too soon."""
    desk.kill(5)
    desk.fly("--roll-call", "--trust-clock")
    desk.start(5)
    desk.until(2)
    desk.fly("--roll-call", "--trust-clock", route=ALL)  # and tells nobody
    desk.until(4)
    desk.fly(lead_hours=-1)
    assert rosters_of(desk).members.open and not rosters_of(desk).members.off_until_s
    desk.fly("--trust-clock", lead_hours=MONTH_HOURS)
    desk.fly("--trust-clock")
    assert 4 * HOUR_S < rosters_of(desk).members.off_until_s[5] <= desk.now_s + 1


def test_no_clock_is_set_until_most_motes_have_agreed(new: Desk) -> None:
    """The first three that the drone meets are nearly as wrong as it is."""
    new.provision()
    new.start(0, 1, 2, lead_hours=5)
    new.start(3, 4, 5)
    facts = new.facts(lead_hours=5 + 50 / HOUR_S, route=ALL)
    assert not facts["is_dated"] and (facts["clock"]["agreeing"], facts["clock"]["motes"]) == (3, 6)
    assert not any(host.mote.clock.correction_s for host in new.hosts.values())


def test_a_few_wrong_motes_are_set_right_if_they_are_still_in_reach(new: Desk) -> None:
    new.provision()
    new.start(0, 1, lead_hours=5)
    new.start(2, 3, 4, 5)
    new.until(FIRST_ROUND_HOURS)
    passed = new.fly(route=ALL)
    assert passed.exit_code == 0 and "not set at motes 0, 1, 2, 3, 4," in passed.stdout
    assert new.error_s(0) > HOUR_S
    assert not new.facts()["clock"]["not_set"] and max(abs(new.error_s(mote)) for mote in ALL) < MINUTE_S


@pytest.mark.slow
def test_motes_that_were_told_no_time_in_mid_round_end_the_cover_by_their_last_visit(desk: Desk) -> None:
    desk.until(2)
    visited_at = desk.facts()["at"]
    desk.until(2.3)
    reading = desk.awake()[0].offer()
    while not all(stage_of(host.mote) for host in desk.hosts.values()):
        assert desk.now_s < 9 * HOUR_S
        desk.wait(0.05)
    desk.frozen = {3, 4, 5}  # so that the round stands still
    facts = desk.facts(route=sorted(desk.awake()))
    assert facts["clock"]["not_set"] == [0, 1, 2] and facts["complete"] and facts["at"] > 2.3
    with open_archive(desk.folder / "drone" / "archive.sqlite") as archive:
        assert archive.chain().covers[-1].until_s <= visited_at * HOUR_S + 5
    desk.frozen = set()
    desk.seal(1)
    desk.kill(0)
    desk.fly()
    assert reading in desk.export()[0] and desk.verdicts() == {"complete"}


def test_motes_may_drift_by_100_ppm_from_when_they_were_last_set(new: Desk) -> None:
    new.provision()
    new.until(1_000)  # 100 ppm of which is 0.1 hours
    new.start(*ALL, lead_hours=0.11)
    assert not new.facts(lead_hours=-0.01)["is_dated"] and new.facts()["is_dated"]
    assert not new.facts(lead_hours=0.05)["is_dated"]


def test_the_operators_word_sets_motes_that_are_all_wrong(new: Desk) -> None:
    new.provision()
    new.start(*ALL, lead_hours=-500)
    new.until(FIRST_ROUND_HOURS)
    assert new.fly().exit_code == 1
    assert not any(host.mote.clock.correction_s for host in new.hosts.values())
    confirmed = new.fly("--trust-clock", route=ALL)
    assert confirmed.exit_code == 0 and "though only 0 of 6" in confirmed.stdout
    assert max(abs(new.error_s(mote)) for mote in ALL) < MINUTE_S


@pytest.mark.slow
@pytest.mark.parametrize("wrong", [2, 3, 6])
def test_a_confirmed_clock_that_most_motes_do_not_share_is_said_aloud(new: Desk, wrong: int) -> None:
    new.provision()
    new.start(*range(wrong), lead_hours=5)
    new.start(*range(wrong, 6))
    assert ("CHECK CLOCK: --trust-clock set" in new.fly("--trust-clock").stdout) == (wrong >= 3)


@pytest.mark.slow
@pytest.mark.parametrize("loses_a_reading", [False, True])
def test_a_wrong_date_that_was_confirmed_neither_locks_the_archive_nor_covers(desk, loses_a_reading) -> None:
    desk.seal(2)
    desk.fly()
    desk.fly("--trust-clock", lead_hours=MONTH_HOURS)
    assert desk.facts("--trust-clock")["clock"]["misdated_flights"] == [1]
    desk.seal(2)
    if loses_a_reading:
        desk.kill(*ALL)
        desk.wipe(3, 4, 5)
        desk.start(3, 4, 5)
    assert desk.facts()["complete"] != loses_a_reading
    assert not any(lost_s(desk, mote) > desk.now_s + 2 for mote in (3, 4, 5))
    assert list(desk.export()[1]) == list(range(int(desk.now_s // HOUR_S) + 1))


@pytest.mark.slow
def test_one_slow_date_that_was_confirmed_moves_no_loss_that_was_dated_before(desk: Desk) -> None:
    desk.until(2)
    desk.kill(0)
    desk.wipe(0)
    desk.start(0)
    for lead_hours in 0, -1.5, 0:
        desk.wait(MINUTE_S)
        desk.fly("--trust-clock", lead_hours=lead_hours)
        assert lost_s(desk, 0) > 2 * HOUR_S


@pytest.mark.slow
def test_a_loss_that_was_dated_a_month_ahead_leaves_the_window_all_the_same(desk: Desk) -> None:
    desk.kill(*ALL)
    desk.wipe(*ALL)
    desk.start(*ALL)
    desk.fly("--trust-clock", lead_hours=MONTH_HOURS)
    desk.fly("--trust-clock")
    desk.wait(50 * HOUR_S)
    assert desk.facts("--trust-clock")["motes"]["current"] == 6


# The archive


@pytest.fixture
def restored(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    """The folder `backup` is from before a roll call that wrote 6, 7 and 8 off. They lack a later seal."""
    desk = Desk(tmp_path, monkeypatch, ("--motes", 9, *SIX[2:]))
    desk.provision()
    desk.start(*range(9))
    desk.seal(0)
    desk.fly()
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    desk.frozen = {6, 7, 8}
    desk.fly("--roll-call")
    desk.seal(2)
    desk.frozen = set(ALL)
    return desk


@pytest.mark.slow
@pytest.mark.parametrize("option", ["--roll-call", "--new-key"])
def test_an_old_archive_makes_no_mote_drop_its_roster(restored: Desk, option: str) -> None:
    assert restored.fly().exit_code == 1  # the true archive hands them their roster
    with pytest.raises(UserError, match="newest archive"):
        restored.fly_with_the_backup(option)
    assert "complete" not in restored.verdicts("backup")
    motes = [restored.hosts[mote].mote for mote in (6, 7, 8)]
    assert {(mote.roster.version, mote.keys.next_key) for mote in motes} == {(1, b"")}
    restored.frozen = set()
    assert restored.fly().exit_code == 0


@pytest.mark.slow
def test_one_mote_that_knows_an_archive_to_be_old_is_enough(restored: Desk) -> None:
    """The drone meets it last, after a quorum that has not heard of the roll call."""
    restored.frozen.remove(0)
    restored.apart = {0}
    flown = restored.fly_with_the_backup(route=[6, 7, 8, 0])
    assert "complete" not in restored.verdicts("backup")
    assert (
        flown.exit_code == 1
        and "OLD ARCHIVE: no mote counts, since motes 0 " in flown.stdout
        and "0 current" in flown.stdout
    )


@pytest.mark.slow
def test_an_archive_that_is_known_to_be_old_admits_nobody_and_gives_no_key(restored: Desk) -> None:
    restored.kill(6)
    restored.wipe(6)
    restored.start(6)
    restored.frozen.remove(0)
    restored.apart = {0}
    with pytest.raises(UserError, match="newest archive"):
        restored.fly_with_the_backup("--new-key", route=[0, 6])
    mote = restored.hosts[6].mote
    assert mote.roster.is_in_doubt and not mote.keys.next_key


@pytest.mark.slow
@pytest.mark.parametrize("falls", [False, True])
def test_an_archive_that_was_told_that_it_is_old_does_not_forget(restored: Desk, monkeypatch, falls) -> None:
    """Not even if the drone falls in that very visit."""
    restored.frozen.remove(0)
    restored.apart = {0}
    with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
        if falls:
            patch.setattr(VisitClient, "_hand_roster", Mock(side_effect=KeyboardInterrupt))
        restored.fly_with_the_backup(route=[0])
    restored.frozen.add(0)
    flown = restored.fly_with_the_backup()
    assert "complete" not in restored.verdicts("backup")
    assert flown.exit_code == 1 and "OLD ARCHIVE: no mote counts, since motes 0 " in flown.stdout


def keys_of(desk: Desk, *motes: int) -> set[bytes]:
    keys = [desk.hosts[mote].mote.keys for mote in motes]
    return {key for one in keys for key in (one.key, one.next_key) if key}


@pytest.mark.slow
@pytest.mark.parametrize("route", [None, [4, 0]], ids=["in use", "only handed out"])
@pytest.mark.parametrize("lead_hours", [0, MONTH_HOURS])
def test_a_backup_from_before_a_change_of_key_is_refused(desk: Desk, route, lead_hours) -> None:
    """The roster is the same in both. After a key with a wrong date, both would make the same key next."""
    desk.until(FIRST_ROUND_HOURS)
    desk.fly("--new-key", lead_hours=lead_hours)
    shutil.copytree(desk.folder / "drone", desk.folder / "backup")
    desk.fly("--new-key", route=route)
    before = keys_of(desk, *ALL)
    with pytest.raises(UserError, match="newest archive"):
        desk.fly_with_the_backup("--retire", 4, "--new-key")
    assert (
        keys_of(desk, *ALL) == before and "OLD ARCHIVE: no mote counts" in desk.fly_with_the_backup().stdout
    )
    facts = desk.facts()
    assert facts["complete"] and all("key is NOT changed yet" in one["what"] for one in facts["warnings"])
    assert rosters_of(desk).members.standing.version == 0


@pytest.mark.slow
@pytest.mark.parametrize("word", [(), ("--recover", "0-5")])
def test_a_backup_never_makes_a_key_that_a_thief_has(desk: Desk, word) -> None:
    """Only the stolen mote has the key that the backup missed. With the word, all motes have."""
    desk.fly()
    shutil.copytree(desk.folder / "drone", desk.folder / "backup")
    desk.fly("--new-key", route=None if word else [4])
    stolen = keys_of(desk, 4)
    desk.kill(4)
    assert "key: number 1 is in use" in desk.fly_with_the_backup("--retire", 4, "--new-key", *word).stdout
    assert len(kept := keys_of(desk, *desk.hosts)) == 1 and not kept & stolen


@pytest.mark.slow
def test_a_forged_roster_is_dropped_on_the_operators_word(desk: Desk) -> None:
    desk.seal(0)
    desk.fly()
    forged = parts_of(Roster.of(9, [0, 1], 6))
    for host in desk.hosts.values():
        for part in forged:
            host.hear(5, part)
    desk.kill(5)
    with pytest.raises(UserError, match="newest archive"):
        desk.fly("--retire", 5, "--new-key")
    facts = desk.facts("--retire", 5, "--new-key", "--recover", "0-4")
    rosters = [host.mote.roster for host in desk.hosts.values()]
    assert facts["key"]["in_use"] and facts["roster"]["motes"] == 5
    assert all(roster.parts() == parts_of(rosters_of(desk).members.standing) for roster in rosters)
    assert "OLD ARCHIVE" not in desk.fly().stdout


@pytest.mark.slow
def test_a_flight_names_a_retired_mote_that_speaks(desk: Desk) -> None:
    desk.fly("--retire", 5, "--roll-call")
    desk.seal(5)
    assert "retired but speaking: motes 5." in desk.fly().stdout
    assert "retired but speaking: motes 5." in desk.fly(route=[5]).stdout
    desk.kill(5)
    assert "RETIRED" not in desk.fly().stdout


def test_a_mote_that_answers_only_calls_is_not_just_blamed_on_its_keys(desk: Desk, monkeypatch) -> None:
    monkeypatch.setattr(desk.hosts[5], "ask", lambda _: [])
    (line,) = (line for line in desk.fly().stdout.splitlines() if "heard motes 5" in line)
    assert all(cause in line for cause in ("reach", "replayed", "another survey"))


def test_a_flight_that_hears_nobody_says_so_and_leaves_the_archive_as_it_was(desk: Desk) -> None:
    desk.seal(2)
    desk.fly()
    before = contents(desk.folder / "drone")
    desk.wait(2 * HOUR_S)
    flown = desk.fly("--retire", 5, "--new-key", "--trust-clock", route=[])
    assert contents(desk.folder / "drone") == before and desk.verdicts() == {"complete"}
    assert flown.exit_code == 1 and "no mote of this survey answered" in flown.stdout


@pytest.mark.slow
def test_a_gap_fails_flights_only_until_one_has_found_that_it_cannot_be_closed(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--window-hours", 3))
    desk.provision()
    desk.start(*ALL)
    desk.seal(2)
    assert desk.fly().exit_code == 0
    for _ in range(2):  # a second gap is news again
        desk.seal(2)
        desk.kill(*ALL)
        desk.wipe(*ALL)
        desk.start(*ALL)
        assert desk.fly().exit_code == 1
        desk.wait(5 * HOUR_S)
        assert [desk.fly(route=[0, 1]).exit_code, desk.fly().exit_code] == [1, 1]
        later = desk.fly()
        assert later.exit_code == 0 and re.search(r"GAP: \S+ \S+ to \S+ \S+.* UTC \(hours? 0", later.stdout)
        assert desk.verdicts() == {"unconfirmed", "complete"} and not desk.facts()["complete"]


def test_a_speed_that_is_no_number_makes_no_survey(tmp_path: Path) -> None:
    assert frostline("survey", "new", tmp_path / "survey", *SIX, "--speed", "nan").exit_code == 2
    assert not (tmp_path / "survey").exists()


@pytest.mark.slow
def test_a_folder_whose_name_is_not_utf_8_serves_like_any_other(tmp_path: Path) -> None:
    folder = tmp_path / os.fsdecode(b"gl\xe9cier")
    strict = {"env": os.environ | {"PYTHONIOENCODING": "utf-8:strict"}, "errors": "replace"}
    assert program("survey", "new", folder, *SIX, **strict).returncode == 0
    assert program("provision", folder, "--out", folder / "motes", **strict).returncode == 0


def test_and_a_flight_into_one_is_told_in_json(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    assert desk.facts("--trust-clock", out=os.fsdecode(b"gl\xe9cier"))["folder"].endswith("gl?cier")


@pytest.mark.slow
def test_no_first_image_is_current_at_the_flight_that_first_meets_it(tmp_path, monkeypatch) -> None:
    """It may have been a copy. The last mote also misses the first round."""
    new = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    new.until(20)
    new.provision()
    new.start(*range(5))
    assert new.facts()["motes"]["current"] == 0
    new.seal(2)
    new.wait(49 * HOUR_S)
    new.seal(2)
    new.start(5)
    assert new.facts()["motes"]["current"] == 5
