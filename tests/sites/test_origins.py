"""A record names its logger and its revision, so no mote's clock and no late edit changes a series."""

import random

import pytest

from frostline.errors import UserError
from frostline.inputs.loggers.statements import serials_in
from frostline.sites.site_file import read_site
from tests.support.commands import frostline
from tests.support.sites.camp import ONE, Camp, Killed, at, iso, table

pytestmark = pytest.mark.slow

IN_CAMP = 18
SWAP = f"until = {iso(24)}\n[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(24)}\n"
SWAPPED = f'{ONE}logger = "old"\n{SWAP}logger = "new"\n'


def correction(words: str) -> str:
    return f'[[borehole.correction]]\nname = "mend"\n{words}\n'


def give(camp, rows, *options, hour=80):
    return camp.submit(0, table("0", rows), "--unit", "C", *options, hour=hour)


def surface(camp) -> dict[float, float]:
    """The good values at 0 m, by hour."""
    return {hour: row[0] for hour, row in camp.series().items() if row[0] is not None}


def camp_in(folder, patch) -> Camp:
    folder.mkdir()
    return Camp(folder, patch)


@pytest.mark.parametrize("seed", range(12))
def test_a_series_is_the_same_whether_the_edit_precedes_or_follows_the_old_file(tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    shift, step = rng.choice([0, 0, 0.25, 0.5]), rng.choice([1, 1, 0.5])
    old = {row * step: -1 if row * step < 24 else IN_CAMP for row in range(int(rng.randint(25, 60) / step))}
    first = rng.randint(15, 60)
    new = {hour + shift: -2 if hour >= 24 else IN_CAMP for hour in range(first, rng.randint(25, 40) + first)}
    found = []
    for number, before in enumerate([SWAPPED, ONE, f'{ONE}logger = "old"']):
        camp = camp_in(tmp_path / str(number), monkeypatch)
        camp.site.write_text(before)
        give(camp, old, *["--for", "old"] * (before != ONE))
        if rng.random() < 0.5:
            camp.fly(81)
        camp.site.write_text(SWAPPED)
        give(camp, new, "--for", "new", hour=101)
        assert "(0 new)" in give(camp, old, "--for", "old", hour=101).stdout
        camp.fly(102)
        found.append((camp.series(), camp.load().site.means("Ridge", "1D").to_csv(), camp.gaps()))
        assert surface(camp) == {
            hour: one for hour, one in [*old.items(), *new.items()] if one != IN_CAMP
        } | {hour: -1 for hour in old if hour < 24}
    assert found[0] == found[1] == found[2]


def play(camp, seed, leads, key):
    """Files go in among flights, restarts and withdrawals. Return the values that should be left."""
    rng, text, standing, revision = random.Random(seed), ONE, {}, 1
    for turn in range(10):
        camp.site.write_text(text)
        hours = rng.sample([hour for hour in range(40) if hour not in standing], 3)
        give(camp, dict.fromkeys(hours, turn), "--again", hour=100 + turn + next(leads))
        standing |= dict.fromkeys(hours, turn)
        if rng.random() < 0.3:
            camp.restart(0, rng.choice([-400, 1 << 20]) if turn == 3 else 1 << 21)
        if rng.random() < 0.3:
            camp.fly(100.25 + turn)
        if rng.random() < 0.3:
            since, until = sorted(rng.sample(range(41), 2))
            ends = f"{key} = {revision if key == 'up_to_revision' else iso(100.5 + turn)}"
            text += correction(f"discard = true\nfrom = {iso(since)}\nuntil = {iso(until)}\n{ends}")
            standing = {hour: one for hour, one in standing.items() if not since <= hour < until}
            revision += 1
    camp.site.write_text(text)
    camp.fly(rng.choice([111, 500]))
    return standing


def drawn_clock(seed):
    """Its lead in hours at each file. It is right, or steps ahead and back at random."""
    rng, lead = random.Random(seed), 0
    while True:
        lead = rng.choice([lead, 0, -90, -5, 0.01, 2, 240]) if seed else 0
        yield lead


@pytest.mark.parametrize("key", ["up_to_revision", "taken_until"])
@pytest.mark.parametrize("seed", range(6))
def test_a_correction_withdraws_just_the_rows_before_it_under_any_clock(tmp_path, monkeypatch, seed, key):
    for clock in 0, 2 * seed + 1, 2 * seed + 2:
        camp = camp_in(tmp_path / str(clock), monkeypatch)
        standing = play(camp, seed, drawn_clock(clock), key)
        assert surface(camp) == standing


@pytest.mark.parametrize("keep", ["first", "last"])
@pytest.mark.parametrize("seed", range(8))
def test_keep_gives_the_true_value_or_a_conflict_and_the_same_under_any_clock(
    tmp_path, monkeypatch, seed, keep
):
    found = []
    for clock in 0, 2 * seed + 1, 2 * seed + 2:
        camp, rng, leads, given = (
            camp_in(tmp_path / str(clock), monkeypatch),
            random.Random(seed),
            drawn_clock(clock),
            {},
        )
        camp.site.write_text(ONE + correction(f'keep = "{keep}"'))
        for turn in range(6):
            rows = {hour: rng.randrange(3) for hour in rng.sample(range(12), 5)}
            give(camp, rows, "--again", hour=100 + turn + next(leads))
            given = rows | given if keep == "first" else given | rows
            if seed % 4 and rng.random() < 0.5:
                camp._counts[0] = rng.randrange(1 << 30)
            if rng.random() < 0.4:
                camp.fly(100.25 + turn)
        camp.fly(500)
        found.append(surface(camp))
        assert found[-1].items() <= given.items() and (seed % 4 or found[-1] == given)
        assert ("nothing shows which" in camp.export()) == (found[-1] != given)
    assert found[0] == found[1] == found[2]


@pytest.mark.parametrize("lead", [-5, 0, 3])
@pytest.mark.parametrize("between", ["nothing", "a flight", "a revision"])
def test_across_a_restart_only_a_revision_orders_rival_values(camp, lead, between):
    give(camp, {0: 1}, hour=24 + lead)
    camp.restart(0, -256)
    if between == "a flight":
        camp.fly(24.5)
    camp.site.write_text(
        ONE + correction('keep = "last"') + correction("up_to_revision = 1") * ("rev" in between)
    )
    give(camp, {0: 2}, hour=25)
    camp.fly(30)
    assert surface(camp) == ({0: 2} if between == "a revision" else {})
    if between != "a revision":
        assert "`discard` and `up_to_revision = 1`" in camp.export()
        camp.site.write_text(ONE + correction("discard = true\nup_to_revision = 1"))
        give(camp, {0: 2}, "--again", hour=31)
        camp.fly(32)
        assert surface(camp) == {0: 2}


def test_a_withdrawn_row_comes_back_only_with_again_even_if_that_is_cut_short(camp):
    give(camp, rows := dict.fromkeys(range(4), 1))
    camp.site.write_text(ONE + correction("discard = true\nup_to_revision = 1"))
    assert "(0 new)" in give(camp, rows).stdout
    assert "rows now go in as revision 2" in frostline("site", camp.site).stdout
    camp.killed_after = 6
    with pytest.raises(Killed):
        give(camp, rows, "--again")
    give(camp, rows)
    camp.fly(81)
    camp.export()
    assert surface(camp) == rows
    assert [(row[5], row[-1]) for row in camp.rows("raw/Ridge.csv")] == [("withdrawn", "1"), ("", "2")] * 4


def test_an_office_whose_site_file_lacks_a_boards_correction_is_told(camp):
    give(camp, {0: 1})
    camp.site.write_text(ONE + correction("discard = true\nup_to_revision = 1"))
    give(camp, {0: 2})
    camp.fly(81)
    camp.site.write_text(ONE)
    assert surface(camp) == {} and "has one more correction than this one" in camp.export()


def test_an_offset_by_taken_until_is_not_guessed_for_records_that_name_their_revision(camp):
    give(camp, {0: 1}, hour=24)
    camp.fly(26)
    camp.site.write_text(ONE + correction(f"offset = 1\ntaken_until = {iso(25)}"))
    assert surface(camp) == {} and "Put `up_to_revision = 1` in its place" in camp.export()
    camp.site.write_text(ONE + correction("offset = 1\nup_to_revision = 1"))
    assert surface(camp) == {0: 2}


def test_a_taken_until_that_is_moved_later_says_which_rows_it_does_not_reach(camp):
    camp.site.write_text(ONE + correction(f"discard = true\ntaken_until = {iso(25)}"))
    give(camp, {0: 1}, hour=26)
    camp.fly(28)
    assert "does not reach" not in camp.export()
    camp.site.write_text(ONE + correction(f"discard = true\ntaken_until = {iso(27)}"))
    assert "If they are wrong, add a correction with `discard` and `up_to_revision = 2`" in camp.export()


def test_a_swap_without_labels_is_asked_about_and_the_advice_mends_it(camp):
    give(camp, {23: -1, 24: IN_CAMP})
    camp.site.write_text(ONE + SWAP)
    give(camp, new := {25: -2})
    camp.fly(81)
    assert "count as one logger's" in camp.export()
    camp.site.write_text(SWAPPED)
    give(camp, new, "--for", "new")
    camp.fly(82)
    # The new logger's file went in with no label, so the row of hour 23 may be of that file too.
    assert surface(camp) == new and "count as one" not in camp.export()
    camp.site.write_text(SWAPPED + correction("discard = true\nup_to_revision = 1"))
    give(camp, {23: -1, 24: IN_CAMP}, "--for", "old", "--again")
    give(camp, new, "--for", "new", "--again")
    camp.fly(83)
    assert surface(camp) == {23: -1, 25: -2}


def test_a_new_label_needs_formerly(camp):
    camp.site.write_text(f'{ONE}logger = "a"')
    give(camp, {0: 1})
    camp.fly(81)
    camp.site.write_text(f'{ONE}logger = "b"')
    assert surface(camp) == {} and "UNREAD: 1 readings" in camp.export()
    camp.site.write_text(f'{ONE}logger = "b"\nformerly = ["a"]')
    assert surface(camp) == {0: 1} and "(0 new)" in give(camp, {0: 1}).stdout


def test_rows_without_a_label_are_the_first_loggers_unless_another_claims_them(camp):
    give(camp, {23: IN_CAMP, 24: -2})
    camp.fly(81)
    camp.site.write_text(SWAPPED + 'formerly = [""]')
    assert surface(camp) == {24: -2}
    camp.site.write_text(SWAPPED.replace('logger = "new"', ""))
    with pytest.raises(UserError, match="give each deployment a `logger` label"):
        read_site(camp.site)["Ridge"].pack({0: 1}, at(25))


def test_a_new_loggers_file_from_before_the_edit_is_named_and_the_advice_mends_it(camp):
    give(camp, old := {20: -1, 21: -1})
    give(camp, new := {23: IN_CAMP, 24: -2})
    camp.site.write_text(SWAPPED)
    camp.fly(81)
    assert "If they are from 'new'" in camp.export() and not surface(camp).keys() & new.keys()
    camp.site.write_text(SWAPPED + correction("discard = true\nup_to_revision = 1"))
    for label, rows in ("old", old), ("new", new):
        give(camp, rows, "--for", label, "--again")
    camp.fly(82)
    assert surface(camp) == old | {24: -2} and "If they are from" not in camp.export()


@pytest.mark.parametrize("then", ["nothing", "the same file", "its later rows"])
@pytest.mark.parametrize("seed", range(10))
def test_a_new_loggers_rows_from_camp_are_no_good_values_though_its_file_preceded_the_edit(camp, seed, then):
    rng = random.Random(seed)
    give(camp, sound := dict.fromkeys(range(10), -1), hour=10)
    give(camp, dict.fromkeys(range(last := rng.randint(12, 30)), -1), hour=40)
    # Nothing shows where a file that goes on from the old one's last row began, unless it is given again.
    first = rng.choice([hour for hour in range(11, 23) if hour != last or then != "its later rows"])
    shift = rng.choice([0, 0.25, 0.5])
    new = {hour + shift: -2 if hour >= 24 else IN_CAMP for hour in range(first, 32)}
    give(camp, new, hour=40)
    camp.site.write_text(SWAPPED)
    if then != "nothing":
        give(camp, new if then == "the same file" else {40: -2, 41: -2}, "--for", "new", hour=45)
    camp.fly(81)
    assert IN_CAMP not in surface(camp).values() and sound.items() <= surface(camp).items()
    assert "may be from the logger that replaced" in camp.export()


def test_a_new_loggers_file_from_camp_alone_is_found_between_the_old_ones_rows(camp):
    give(camp, old := dict.fromkeys(range(20), -1))
    give(camp, {hour + 0.5: IN_CAMP for hour in range(17, 23)})
    camp.site.write_text(SWAPPED)
    camp.fly(81)
    assert surface(camp) == old


def toa5(serial, hour) -> str:
    return (
        f'"TOA5","Ridge, north","CR300","{serial}","OS","CPU:a","1","Hourly"\n"TIMESTAMP","RECORD","T"\n'
        f'"TS","RN","Deg C"\n"","","Avg"\n"{at(hour):%F %T}",0,-1.5\n'
    )


BY_HEADING = 'columns = { T = 0 }\nzone = "UTC"'
CAMPBELL = ONE.replace("depths_m = [0, 0.5, 2]", BY_HEADING)


def test_a_file_with_another_serial_number_is_refused_until_the_site_file_has_its_logger(camp):
    camp.site.write_text(CAMPBELL)
    camp.submit(0, toa5(101, 1))
    camp.submit(0, toa5(101, 2))
    with pytest.raises(
        UserError, match="serial number 202, and earlier files for Ridge on mote 0 were from 101"
    ):
        camp.submit(0, toa5(202, 25))
    camp.site.write_text(SWAPPED.replace("depths_m = [0, 0.5, 2]", BY_HEADING))
    camp.submit(0, toa5(202, 25), "--for", "new")
    camp.fly(26)
    assert list(surface(camp)) == [1, 2, 25]


def test_a_declared_serial_number_outranks_earlier_files(camp):
    camp.site.write_text(CAMPBELL)
    camp.submit(0, toa5(101, 1))
    camp.site.write_text(CAMPBELL + 'serial = "0202"')
    with pytest.raises(UserError, match="serial number 101, and the site file has 0202"):
        camp.submit(0, toa5(101, 2))
    camp.submit(0, toa5(202, 2))
    assert len(camp.taken) == 2


@pytest.mark.parametrize(
    "edited",
    [
        CAMPBELL.replace('name = "Ridge"', 'name = "Crest"\nformerly = ["Ridge"]'),
        CAMPBELL + 'logger = "first"',
        CAMPBELL + correction("discard = true\nup_to_revision = 1"),
        CAMPBELL.replace("T = 0", "T = 1"),
    ],
)
@pytest.mark.parametrize("change", ["nothing else", "another user", "another copy of the site file"])
def test_no_edit_and_no_other_user_makes_the_check_forget(camp, monkeypatch, edited, change):
    camp.site.write_text(CAMPBELL)
    camp.submit(0, toa5(101, 1))
    if change == "another user":
        monkeypatch.setenv("XDG_STATE_HOME", str(camp.folder / "other"))
    elif change != "nothing else":
        camp.site = camp.folder / "copy" / "site.toml"
        camp.site.parent.mkdir()
    camp.site.write_text(edited)
    with pytest.raises(UserError, match=r"serial number 202, and earlier files .* were from 101"):
        camp.submit(0, toa5(202, 2))
    camp.submit(0, toa5(101, 3))
    assert len(camp.taken) == 2


def test_a_serial_number_that_cannot_be_noted_must_be_declared(camp):
    camp.site.write_text(CAMPBELL)
    camp.site.with_name("logger-serials").write_text("a file is in the folder's way")
    with pytest.raises(UserError, match='add `serial = "101"`'):
        camp.submit(0, toa5(101, 1))
    camp.site.write_text(CAMPBELL + 'serial = "101"')
    camp.submit(0, toa5(101, 1))
    assert len(camp.taken) == 1


@pytest.mark.parametrize("declared", ["", 'serial = "101"'])
@pytest.mark.parametrize("cut", [0, 1, 3, 12])
def test_another_loggers_download_is_found_anywhere_in_a_file(camp, declared, cut):
    camp.site.write_text(CAMPBELL + declared)
    own = "".join(toa5(101, hour) for hour in range(5))
    with pytest.raises(UserError, match=r"serial numbers? (101 and )?202"):
        camp.submit(0, own[: len(own) - cut] + toa5(202, 6), "--skip-bad-rows")
    assert not camp.taken


def test_only_the_headings_that_are_read_name_the_logger(camp):
    text = f"time,Temp (°C) #1111,Temp (°C) #2222\n{iso(1)},1,2\n"
    described = 'columns = { "Temp (°C) #1111" = 0 }\nignore = ["Temp (°C) #2222"]\nserial = '
    camp.site.write_text(ONE.replace("depths_m = [0, 0.5, 2]", described + '"2222"'))
    with pytest.raises(UserError, match="serial number 1111"):
        camp.submit(0, text)
    camp.site.write_text(ONE.replace("depths_m = [0, 0.5, 2]", described + '"1111"'))
    camp.submit(0, text)
    assert len(camp.taken) == 1


def test_two_boreholes_that_take_one_heading_do_not_share_a_file(camp):
    borehole = '[[borehole]]\nname = "{}"\nevery = "1h"\ndeployment = [{{ mote = 0, columns = {{ {} }} }}]\n'
    text = table("T1,T2\n,°C,°C", {0: "1,2"})
    camp.site.write_text(borehole.format("Shallow", "T1 = 1") + borehole.format("Deep", "T1 = 5, T2 = 9"))
    with pytest.raises(UserError, match="the description lacks `T2`"):
        camp.submit(0, text, "--for", "Shallow")
    camp.site.write_text(borehole.format("Shallow", "T1 = 1") + borehole.format("Deep", "T2 = 9"))
    camp.submit(0, text, "--for", "Shallow")
    assert len(camp.taken) == 1


def test_the_serial_number_of_a_file_that_was_refused_does_not_count(camp):
    camp.site.write_text(CAMPBELL)
    with pytest.raises(UserError, match="skip-bad-rows"):
        camp.submit(0, toa5(101, 1) + '"2025-08-01 02:00:00",1,"warm"\n')
    camp.submit(0, toa5(202, 3))
    assert len(camp.taken) == 1


@pytest.mark.parametrize(
    ("line", "serials"),
    [
        ("TOA5,North,CR1000X,4711,OS,CPU:n.CR1X,1,Hourly", {"4711"}),
        (
            '"#","Date Time","Temp, °C (LGR S/N: 9042, SEN S/N: 77)","Temp, °C (LGR S/N: 9043)"',
            {"9042", "9043"},
        ),
        ("Logger: #A10203 'STRING' - Expander for GP5W", {"A10203"}),
        ("<LOGGER: $a10203>", {"A10203"}),
        ("RBR XR-420  6.20 010203 (Windows: 6.13)", {"10203"}),
        ('"TOA5";"North";"CR300";"4711";"OS"', {"4711"}),
        ('"Serial Number:2222"', {"2222"}),
        ("Logger S/N,A77,Sensor serial number,12", {"A77"}),
        ("Logger time   25/12/02 08:00:00", set()),
        ("time,0,0.5", set()),
    ],
)
def test_each_makers_serial_number_is_found(line, serials):
    assert serials_in([line]) == serials


@pytest.mark.parametrize("seed", range(8))
def test_rows_that_leap_from_the_ground_just_before_a_late_entered_swap_are_no_good_values(camp, seed):
    rng = random.Random(seed)
    first, end, in_camp = rng.randrange(20, 24), rng.choice([24, 32]), rng.choice([-25, 5, 18])
    old = {hour: rng.choice([-2, -1]) for hour in range(20)}
    new = {hour: in_camp if hour < 24 else -2 for hour in range(first, end)}
    camp.site.write_text(ONE)
    for rows in old, new:
        camp.submit(0, table("0", rows), "--unit", "C", hour=40)
    camp.site.write_text(
        f'{ONE}logger = "old"\nuntil = {iso(24)}\n'
        f'[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(24)}\nlogger = "new"\n'
    )
    camp.submit(0, table("0", {40: -2, 41: -2}), "--for", "new", hour=45)
    camp.fly(81)
    assert in_camp not in [row[0] for row in camp.series().values()]
    assert "from its time in camp" in camp.export()

    # The user says that they are the old logger's after all.
    with camp.site.open("a") as file:
        file.write('[[borehole.correction]]\nname = "again"\ndiscard = true\nup_to_revision = 1\n')
    before = {hour: value for hour, value in (old | new).items() if hour < 24}
    again = table("0", {hour: f"{value:.2f}" for hour, value in before.items()})
    camp.submit(0, again, "--unit", "C", "--for", "old", "--again", hour=82)
    camp.fly(83)
    assert {hour: row[0] for hour, row in camp.series().items() if row[0] is not None} == before


@pytest.mark.parametrize("failed_from", [15, 23])
def test_a_thermistor_that_failed_before_a_swap_costs_no_value_of_the_others(camp, failed_from):
    camp.site.write_text(
        f'{ONE}logger = "old"\nuntil = {iso(24)}\n'
        f'[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(24)}\nlogger = "new"\n'
    )
    rows = {hour: "-1.50,-2.50" if hour < failed_from else "-1.50,-6999.00" for hour in range(24)}
    camp.submit(0, table("0,0.5", rows), "--for", "old", hour=40)
    camp.fly(41)
    assert [row[0] for row in camp.series().values()] == [-1.5] * 24
