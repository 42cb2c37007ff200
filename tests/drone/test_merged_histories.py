"""Drawn seasons of three teams, with sorties, orders, backups, restores, damage and merges."""

import random
from contextlib import suppress

import pytest

from frostline.drone.archive.tables import PAGE_BYTES
from frostline.errors import UserError
from tests.support.drone.archives import close_early
from tests.support.drone.teams import Teams, blank, page_of, reports_in, values_in

TEAMS, MOTES = "abc", range(8)


def differences(said, other):
    return [name for name in said if said[name] != other[name] and (name != "damage" or not said[name])]


def merge_and_check(teams, into, others, rng):
    inputs = [teams.told(one) for one in (into, *others)]
    teams.copy(into, "was")
    teams.merge(into, *others)
    merged = teams.told(into)
    for said in inputs:
        assert values_in(merged) >= values_in(said)
        for report in said["health"]:  # a flight has one of each mote, that to its latest sortie
            its = (one for one in merged["health"] if one.mote == report.mote)
            assert any(merged["flights"][one.flight].at_s <= report.heard_s <= one.heard_s for one in its)
        assert len(merged["flights"]) >= len(said["flights"])
        if record := said["rosters"]:
            assert (
                merged["rosters"].members.retired.union(merged["rosters"].members.reinstated)
                >= record.members.retired
            )
            assert (
                merged["rosters"].members.standing.version >= record.members.standing.version
                or merged["rosters"].staleness.is_old
            )
    assert len(set(reports_in(merged))) == len(merged["health"])
    first, *rest = rng.sample(["was", *others], len(inputs))
    teams.copy(first, "again")
    teams.merge("again", *rest)
    assert not differences(teams.told("again"), merged), "the order has mattered"
    teams.merge("again", first)
    again = teams.told("again")
    assert (values_in(again), reports_in(again)) == (values_in(merged), reports_in(merged))
    if not any(said["damage"] for said in inputs):
        assert not differences(again, merged), "a second merge has changed it"


def play(teams, rng, is_tame):
    """In a tame season only the first team gives orders, and nothing is damaged or lost."""
    desk, kept = teams.desk, []
    for team in TEAMS[1:]:
        teams.copy("a", team)
    for turn in range(14):
        if rng.random() < 0.3:
            desk.apart = set(rng.sample(MOTES, rng.choice([0, 0, 1, 3])))
        if rng.random() < 0.2:
            desk.kill(*(motes := rng.sample(MOTES, rng.choice([1, len(MOTES)]))))
            desk.start(*motes)
        teams.log(rng.uniform(0.5, 2), rng.sample(MOTES, 3))
        team = rng.choice(TEAMS)
        over = rng.choice([MOTES, set(MOTES) - desk.apart, desk.apart or MOTES, rng.sample(MOTES, 2)])
        orders = [("--roll-call",), ("--roll-call",), ("--retire", 7), ("--reinstate", 7), ("--new-key",)]
        order = rng.choice(orders) if rng.random() < 0.4 and (team == "a" or not is_tame) else ()
        sortie = "2/2" if teams.told(team)["paused"] else rng.choice(["1/1", "1/1", "1/2"])
        with suppress(UserError):  # as when an archive that has proved old is given an order
            teams.fly(team, "--sortie", sortie, *order, over=over)
        teams.copy(team, backup := f"backup-{turn}")
        kept.append(backup)
        other, step = rng.choice(TEAMS.replace(team, "")), rng.random()
        if step < 0.15:  # it goes on with this one's, perhaps in mid-flight
            teams.copy(team, other) if other != "a" or not is_tame else None
        elif step < 0.22 and not is_tame:
            teams.copy(rng.choice(kept), team)
        elif step < 0.4 and not is_tame:
            path, table = teams.path(team), rng.choice(["flights", "flights", "missing", None])
            blank(path, page_of(path, table) if table else rng.randrange(path.stat().st_size // PAGE_BYTES))
        if rng.random() < 0.35:
            before = teams.lasting(team)
            merge_and_check(teams, team, rng.sample([other, *kept], rng.choice([1, 2])), rng)
            assert teams.lasting(team) >= before or not is_tame or team != "a", "a verdict was withdrawn"
        if turn % 7 == 6:  # an archive that lacks another team's roll call cannot know better
            teams.copy(team, "all")
            merge_and_check(teams, "all", [*TEAMS, *kept], rng)
            teams.assert_true("all")
            teams.fly("all", "--start-over", over=desk.apart or MOTES[:3])
            teams.assert_true("all")
            teams.copy("all", "a")


@pytest.mark.longest
@pytest.mark.parametrize("is_tame", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_a_merge_keeps_all_that_is_sound_and_claims_nothing_false(tmp_path, monkeypatch, seed, is_tame):
    close_early(monkeypatch)
    play(Teams(tmp_path, monkeypatch), random.Random(seed), is_tame)
