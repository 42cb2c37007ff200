"""One flight in several sorties, each of which is a `frostline fly` of its own."""

import random
from collections.abc import Sequence
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.flight import Flight
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from tests.support.desk import Desk
from tests.support.drone.overflight import Killed
from tests.support.stages import stage_of

pytestmark = pytest.mark.slow

THIRDS = [0, 1, 2], [3, 4, 5], [6, 7, 8]


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    """No third of the motes is a quorum, and no two thirds are once a mote has died."""
    desk = Desk(
        tmp_path, monkeypatch, ("--motes", 9, "--readings-per-hour", 9, "--quorum", 6, "--holders", 3)
    )
    desk.provision()
    desk.start(*range(9))
    desk.seal(0)
    return desk


def fly_and_lose_power(desk: Desk, *options: object, route: Sequence[int]) -> None:
    """Just before it would have saved or landed."""

    def kill(_: Flight) -> None:
        raise Killed

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Flight, "pause", kill)
        patch.setattr(Flight, "land", kill)
        desk.fly(*options, route=route)


def test_sorties_make_one_quorum_and_one_roll_call(desk: Desk) -> None:
    desk.kill(4)
    first = desk.fly("--sortie", "1/3", "--roll-call", route=THIRDS[0])
    assert first.exit_code == 0 and "3 of 9 motes met" in first.output
    assert "complete" not in desk.verdicts()
    desk.seal(1)  # while the battery is changed
    assert desk.facts("--sortie", "2/3", route=[3, 5])["met"] == 5
    with open_archive(desk.folder / "drone/archive.sqlite") as archive:
        assert archive.rosters().members.standing.version == 0
        assert "silent" not in {row.state for row in archive.motes()}
    last = desk.facts("--sortie", "3/3", route=[0, *THIRDS[2]])
    assert (last["flight"], last["complete"]) == (0, True)
    assert last["motes"] == {"current": 8, "behind": 0, "silent": 1}
    assert last["roster"] == {"version": 1, "motes": 8, "called": True}
    assert desk.verdicts() == {"complete"}
    visits = rows_of(desk.folder / "drone/visits.csv")
    assert [int(row["mote"]) for row in visits] == [0, 1, 2, 3, 5, 6, 7, 8, 4]


def test_a_sortie_that_is_left_out_is_asked_for(desk: Desk) -> None:
    desk.kill(4)
    desk.fly("--sortie", "1/3", "--roll-call", route=THIRDS[0])
    desk.fly("--sortie", "next", route=THIRDS[0])
    with pytest.raises(UserError, match=r"lacks sorties 2,.* fly --sortie 2/3"):
        desk.fly("--sortie", "3/3", route=THIRDS[2])
    desk.fly("--sortie", "2/3", route=[3, 5])
    assert desk.facts("--sortie", "3/3", route=THIRDS[2])["roster"]["motes"] == 8


@pytest.mark.parametrize("mistaken", ["2/2", "4/4", "last"])
def test_a_mistaken_count_leaves_no_sortie_out(desk: Desk, mistaken: str) -> None:
    desk.kill(4)
    desk.fly("--sortie", "1/3", "--roll-call", route=THIRDS[0])
    with pytest.raises(UserError, match="--sortie 2/3"):
        desk.fly("--sortie", mistaken, route=[3, 5])
    desk.fly("--sortie", "2/3", route=[3, 5])
    assert desk.facts("--sortie", "last", route=THIRDS[2])["roster"]["motes"] == 8


def test_sorties_without_numbers_write_nobody_off(desk: Desk) -> None:
    first = desk.fly("--sortie", "first", "--roll-call", route=THIRDS[0])
    last = desk.fly("--sortie", "last", route=THIRDS[2])
    desk.seal(4)
    assert desk.facts("--trust-clock", route=THIRDS[1])["motes"]["current"] == 3
    assert "will write nobody off" in first.output
    assert last.exit_code == 1 and "FLY AGAIN: no roll call: it would write off motes 3, 4, 5," in last.output


@pytest.mark.parametrize("sortie", ["0/3", "4/3", "2", "second", ""])
def test_a_sortie_is_named_or_numbered(desk: Desk, sortie: str) -> None:
    with pytest.raises(UserError, match="such as 2/3"):
        desk.fly("--sortie", sortie)


def test_the_same_routes_as_flights_of_their_own_confirm_nothing(desk: Desk) -> None:
    for route in THIRDS:
        assert not desk.facts("--roll-call", route=route)["roll_call"]["stands"]
    assert "complete" not in desk.verdicts()


def test_a_mote_that_two_sorties_meet_counts_once(desk: Desk) -> None:
    desk.fly("--sortie", "first", route=THIRDS[0])
    last = desk.facts("--sortie", "last", route=[*THIRDS[0], 3, 4])
    assert last["motes"]["current"] == 5 and not last["complete"]


def test_a_batch_that_an_earlier_sortie_decoded_is_kept_and_confirms_nothing(desk: Desk) -> None:
    desk.fly("--sortie", "first", route=[1, 2])
    desk.kill(*range(9))
    desk.wipe(8)
    desk.start(8)
    desk.fly("--sortie", "last", route=[8])
    assert desk.verdicts() == {"unconfirmed"} and desk.export()[0] >= desk.sealed.keys()


def test_a_batch_that_only_an_earlier_sortie_heard_of_is_still_missed(tmp_path: Path, monkeypatch) -> None:
    """One mote has too little rank of these batches, and the one that the last sortie meets was wiped."""
    desk = Desk(tmp_path, monkeypatch, ("--motes", 30, "--readings-per-hour", 30))
    desk.provision()
    desk.start(*range(30))
    desk.seal(0)
    desk.fly("--sortie", "first", route=[1])
    desk.kill(*range(30))
    desk.wipe(8)
    desk.start(8)
    desk.fly("--sortie", "last", route=[8])
    assert "undecodable" in desk.verdicts()


def test_a_batch_that_seals_between_sorties_and_stays_short_spoils_nothing(desk: Desk) -> None:
    desk.fly("--sortie", "first", route=[0, 1, 2, 3])
    desk.seal(1)
    desk.fly("--sortie", "next", route=[4, 5])
    assert desk.facts("--sortie", "last", route=[0])["complete"]


def test_no_hour_after_the_first_take_off_is_called_complete(desk: Desk) -> None:
    desk.fly("--sortie", "first")
    desk.wait(2 * HOUR_S)
    reading = desk.seal(1)
    assert desk.facts("--sortie", "last", route=[0])["complete"]
    readings, hours = desk.export()
    assert reading not in readings and desk.sealed[reading] not in hours
    desk.fly()
    assert reading in desk.export()[0]


def test_a_sortie_that_is_killed_is_flown_again(desk: Desk) -> None:
    desk.fly("--sortie", "first", route=THIRDS[0])
    fly_and_lose_power(desk, "--sortie", "next", route=THIRDS[1])
    desk.fly("--sortie", "next", route=THIRDS[1])
    assert desk.facts("--sortie", "last", route=THIRDS[2])["motes"]["current"] == 9
    assert desk.verdicts() == {"complete"}


def test_every_sortie_hands_out_the_one_new_key(desk: Desk) -> None:
    desk.kill(8)
    desk.fly("--sortie", "first", "--retire", 8, "--new-key", route=[0, 1, 2, 3])
    with pytest.raises(UserError, match="only with --sortie first"):
        desk.fly("--sortie", "last", "--new-key")
    desk.frozen = {0, 1, 2, 3}
    assert desk.facts("--sortie", "last")["key"] == {"in_use": 1, "next": 1}
    desk.frozen = set()
    desk.seal(0)


def test_each_sortie_has_its_clock_checked(desk: Desk) -> None:
    desk.fly("--sortie", "first", "--roll-call", "--trust-clock", route=[*THIRDS[0], *THIRDS[1]])
    said = desk.fly("--sortie", "next", route=THIRDS[2], lead_hours=5)
    assert said.exit_code == 1 and "CHECK CLOCK: the flight has no date" in said.output
    assert "complete" not in desk.verdicts() and abs(desk.error_s(7)) < 60
    with pytest.raises(UserError, match="no flight that waits"):
        desk.fly("--sortie", "last")


@pytest.mark.parametrize(
    ("lead_hours", "mend"), [(-60 / HOUR_S, "before the last sortie"), (49, "48 hours old")]
)
def test_a_sortie_must_follow_in_time(desk: Desk, lead_hours: float, mend: str) -> None:
    desk.fly("--sortie", "first", route=THIRDS[0])
    with pytest.raises(UserError, match=mend):
        desk.fly("--sortie", "last", "--trust-clock", lead_hours=lead_hours)


def test_only_the_last_flight_can_go_on(desk: Desk) -> None:
    with pytest.raises(UserError, match="no flight that waits"):
        desk.fly("--sortie", "next")
    desk.fly("--sortie", "first", route=THIRDS[0])
    desk.fly("--start-over")
    with pytest.raises(UserError, match="no flight that waits"):
        desk.fly("--sortie", "last")


@pytest.mark.parametrize(("sortie", "current"), [("next", 6), ("2/2", 3)])
def test_a_mote_that_answered_a_sortie_which_was_killed_is_not_written_off(
    desk: Desk, sortie: str, current: int
) -> None:
    """Its own motes do not count. Flown too soon as the last, it had also called the roll without a third."""
    desk.fly("--sortie", "first", "--roll-call", route=THIRDS[0])
    fly_and_lose_power(desk, "--sortie", sortie, route=THIRDS[1])
    last = desk.facts("--sortie", "last", route=THIRDS[2])
    assert last["roll_call"]["stands"] and last["roster"]["motes"] == 9
    assert last["motes"] == {"current": current, "behind": 9 - current, "silent": 0}


@pytest.mark.parametrize("is_flown_again", [False, True])
def test_but_a_twin_is(desk: Desk, is_flown_again: bool) -> None:
    """It only relays, so it would be a silent member."""
    desk.awake()[4].mote.state.disown()
    desk.fly("--sortie", "first", "--roll-call", route=THIRDS[0])
    fly_and_lose_power(desk, "--sortie", "next", route=THIRDS[1])
    if is_flown_again:
        desk.fly("--sortie", "next", route=THIRDS[1])
    last = desk.facts("--sortie", "last", route=THIRDS[2])
    assert last["roll_call"]["stands"]
    assert desk.facts("--roll-call")["roster"]["motes"] == 8
    assert last["roster"]["motes"] == 8 and last["twins"] == [4]


@pytest.mark.parametrize("is_flown_again", [False, True])
@pytest.mark.parametrize("case", ["missed the key", "wiped", "has the key", "gets the next key"])
def test_but_one_that_it_left_without_the_key_is(desk: Desk, case: str, is_flown_again: bool) -> None:
    """It would be a member that is cut off."""
    others = [*THIRDS[0], *THIRDS[2]]
    desk.fly("--new-key", route=others if case == "missed the key" else None)
    desk.fly(route=others)
    if case == "wiped":
        wipe(desk, THIRDS[1])
    desk.wait(60)
    desk.fly("--sortie", "first", "--new-key" if "next" in case else "--roll-call", route=THIRDS[0])
    fly_and_lose_power(desk, "--sortie", "next", route=THIRDS[1])
    if is_flown_again:
        desk.fly("--sortie", "next", route=THIRDS[1])
    last = desk.facts("--sortie", "last", route=THIRDS[2])
    is_keyless = case == "missed the key"  # one that is wiped has had it, and is given it again
    assert last["roll_call"]["stands"] and last["roster"]["motes"] == (6 if is_keyless else 9)
    assert last["owed_key"] == (list(THIRDS[1]) if is_keyless and is_flown_again else [])


def test_one_that_is_wiped_between_two_sorties_which_meet_it_has_the_key_again(desk: Desk) -> None:
    desk.fly("--new-key")
    desk.fly("--sortie", "first", "--roll-call", route=[*THIRDS[0], *THIRDS[1]])
    wipe(desk, THIRDS[1])
    desk.fly("--sortie", "next", route=THIRDS[1])
    last = desk.facts("--sortie", "last", route=THIRDS[2])
    assert last["roster"]["motes"] == 9 and not last["owed_key"]
    assert len({host.mote.keys.key for host in desk.hosts.values()}) == 1


def wipe(desk: Desk, motes: Sequence[int]) -> None:
    desk.kill(*motes)
    desk.wipe(*motes)
    desk.start(*motes)


@pytest.mark.parametrize("options", [("--sortie", "first"), ()])
def test_a_flight_is_not_abandoned_by_mistake(desk: Desk, options: tuple[str, ...]) -> None:
    """The last command was repeated, or `--sortie` forgotten. That would write off the first third."""
    desk.fly("--sortie", "first", "--roll-call", route=THIRDS[0])
    rest = [*THIRDS[1], *THIRDS[2]]
    with pytest.raises(UserError, match=r"has met 3 motes, and waits.*--start-over"):
        desk.fly(*options, "--roll-call", route=rest)
    assert desk.facts("--sortie", "last", route=rest)["roster"] == {"version": 0, "motes": 9, "called": True}


def test_a_flight_that_is_too_old_to_go_on_is_in_nobodys_way(desk: Desk) -> None:
    desk.fly("--sortie", "first", route=THIRDS[0])
    assert desk.facts("--trust-clock", lead_hours=49)["flight"] == 1


@pytest.mark.parametrize("motes", [6, 7])
def test_a_mote_that_was_behind_counts_if_a_later_sortie_finds_it_current(desk: Desk, motes: int) -> None:
    desk.kill(0)
    desk.start(0)
    assert "3 of 9 motes met, and 2 current" in desk.fly("--sortie", "first", route=THIRDS[0]).output
    desk.seal(1)
    last = desk.facts("--sortie", "last", route=[0, *range(3, motes)])
    assert last["motes"]["current"] == motes and last["complete"]


def test_an_earlier_sortie_settles_a_round_that_the_last_flight_left_open(desk: Desk) -> None:
    reading = desk.awake()[8].offer()
    while not all(stage_of(host.mote) for host in desk.hosts.values()):
        assert desk.now_s < 9 * HOUR_S
        desk.wait(0.05)
    desk.fly(route=range(8))
    assert reading not in desk.export()[0]
    desk.wait(HOUR_S)
    desk.fly("--sortie", "first", route=range(8))
    desk.kill(8)
    desk.wipe(8)
    desk.start(8)
    desk.fly("--sortie", "last", route=[8])
    assert reading in desk.export()[0] and desk.verdicts() == {"complete"}


def test_a_mote_that_is_added_between_sorties_is_in_the_archive(desk: Desk) -> None:
    desk.fly("--sortie", "first", "--roll-call", route=[*THIRDS[0], *THIRDS[1]])
    desk.provision("--add", 1)
    desk.start(9)
    assert desk.facts("--sortie", "last", route=[*THIRDS[2], 9])["newcomers"] == [9]
    with open_archive(desk.folder / "drone/archive.sqlite") as archive:
        assert [row.mote for row in archive.motes() if row.health] == list(range(10))
    assert desk.facts("--roll-call")["roster"]["motes"] == 10


def test_the_first_sortie_to_learn_that_the_archive_is_old_says_so_and_ends_the_flight(desk: Desk) -> None:
    desk.kill(8)
    desk.fly("--roll-call", out="newest")
    desk.forget_archives()
    said = desk.fly("--sortie", "first", route=THIRDS[0])
    assert said.exit_code == 1 and "OLD ARCHIVE: no mote counts" in said.output


def test_a_recovery_holds_for_the_whole_flight(desk: Desk) -> None:
    desk.kill(8)
    desk.fly("--roll-call", out="thiefs")
    desk.forget_archives()
    desk.fly("--sortie", "first", "--recover", "0-7", route=[0, 1, 2, 3])
    last = desk.facts("--sortie", "last", route=[4, 5, 6, 7])
    assert not last["has_old_record"] and last["key"] == {"in_use": 1, "next": 1}


def test_later_sorties_find_the_folder_that_the_first_was_given(desk: Desk) -> None:
    desk.fly("--sortie", "first", out="card", route=THIRDS[0])
    desk.fly("--sortie", "next", out=None, route=THIRDS[1])
    assert desk.facts("--sortie", "last", out=None, route=THIRDS[2])["motes"]["current"] == 9
    assert desk.verdicts("card") == {"complete"}


@pytest.mark.parametrize("seed", [0, 1, 2])
def test_no_fault_between_sorties_hides_a_reading_or_writes_off_a_mote_that_answered(
    desk: Desk, seed: int
) -> None:
    """Sorties are hours apart, overlap, and are sometimes killed. Between them readings seal, and motes are
    rebooted, wiped and rolled back."""
    rng = random.Random(seed)
    images = {mote: bytes(host.flash.image) for mote, host in desk.hosts.items()}
    seals = [(desk.now_s, reading, hour) for reading, hour in desk.sealed.items()]

    def meanwhile() -> None:
        for mote in rng.sample(range(9), rng.randrange(4)):
            flash = desk.folder / f"motes/{mote}/flash"
            desk.kill(mote)
            now = flash.read_bytes()
            flash.write_bytes(rng.choice([now, images[mote], b"\xff" * len(now)]))
            images[mote] = now
            desk.start(mote)
        desk.wait(rng.uniform(0, 3) * HOUR_S)
        reading = desk.seal(rng.randrange(9))
        seals.append((desk.now_s, reading, desk.sealed[reading]))

    complete = 0
    for _ in range(3):
        routes = [rng.sample(range(9), rng.randint(2, 6)) for _ in range(4)]
        desk.fly("--sortie", "first", "--roll-call", route=routes[0])
        for route in routes[1:-1]:
            meanwhile()
            if rng.random() < 1 / 3:
                fly_and_lose_power(desk, "--sortie", rng.choice(["next", "2/2"]), route=route)
            else:
                desk.fly("--sortie", "next", route=route)
        meanwhile()
        last = desk.facts("--sortie", "2/2", route=routes[-1])
        assert last["roll_call"]["heard"] == len(set().union(*routes))
        assert {one["verdict"] for one in last["hours"]} == {"complete"} or last["motes"]["current"] < 6
        desk.sealed = {reading: hour for at_s, reading, hour in seals if at_s <= last["at"] * HOUR_S}
        complete += "complete" in desk.verdicts()  # which fails if such an hour lacks one of those
    for _ in range(2):
        desk.wait(HOUR_S)
        desk.fly("--trust-clock", "--roll-call")
    desk.sealed = {reading: hour for _, reading, hour in seals}
    assert "complete" in desk.verdicts()
    assert complete


@pytest.mark.parametrize("route", [[0], THIRDS[2]], ids=["a mote that the first set", "other motes"])
def test_a_flight_whose_sorties_had_different_clocks_covers_nothing(desk: Desk, route) -> None:
    desk.fly()
    desk.fly("--sortie", "first", "--trust-clock", route=THIRDS[0], lead_hours=5)
    desk.wait(6 * HOUR_S)
    last = desk.fly("--sortie", "last", "--trust-clock", route=route)
    assert (
        last.exit_code == 1
        and "CHECK CLOCK: the flight has no date" in last.stdout
        and "complete" not in desk.verdicts()
    )
    assert desk.facts("--trust-clock")["complete"]


def test_sorties_with_one_clock_make_one_flight_though_the_first_overruled_its_motes(desk: Desk) -> None:
    desk.fly()
    desk.kill(0, 1)
    desk.start(0, 1, lead_hours=5)
    desk.fly("--sortie", "first", "--trust-clock", "--roll-call", route=THIRDS[0])
    facts = desk.facts("--sortie", "last", "--trust-clock")
    assert facts["is_dated"] and facts["roll_call"]["stands"]
