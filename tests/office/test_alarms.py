"""The office's alarms under drawn deaths, returns and outages of motes, a gateway and the office."""

from random import Random

import msgspec
import pytest

from frostline.formats import uplink
from frostline.formats.survey import Survey
from frostline.gateway.disk import Disk
from frostline.office.core import Memory, Office
from frostline.office.presence import State
from frostline.office.service import Service
from frostline.office.store import Store
from tests.support.uploads import batch, news, signed, upload

ROUND_MINUTES = 27


def survey_of(motes: int) -> Survey:
    return Survey("ridge", motes, 4, "pages", b"k" * 32)


class Season:
    """Plays minute by minute. Mote 0 is the gateway, and the webhook's view is made from the events alone."""

    def __init__(self, motes: int) -> None:
        self.office, self.minute = Office(survey_of(motes)), 0
        self.everyone, self.dead = set(range(motes)), set()
        self.events, self.open, self.lost = [], set(), set()
        self.last_alive = dict.fromkeys(range(motes), 0)

    def play(self, minutes: int, down: str = "") -> "Season":
        """Meanwhile the "gateway" may have no power, or the "uplink" or the "office" may be down."""
        waiting = []
        for _ in range(minutes):
            self.minute += 1
            now_s, alive = 60 * self.minute, self.everyone - self.dead
            self.last_alive |= dict.fromkeys(alive, self.minute)
            if down != "gateway" and self.minute % ROUND_MINUTES == 0:
                waiting.append((now_s, alive))
                if not down:
                    self._upload(waiting)
            if down != "office":
                self._note(self.office.tick(now_s))
        if down:
            self._note(self.office.take(0, upload(0, waiting_bytes=len(waiting)), 60 * self.minute))
            self._upload(waiting)
        return self

    def _upload(self, rounds: list) -> None:
        now_s = 60 * self.minute
        items = [news(at_s, heard, now_s - at_s) for at_s, heard in rounds]
        self._note(self.office.take(0, upload(0, *items), now_s))
        rounds.clear()

    def _note(self, outcome) -> None:
        for event in outcome.events:
            self.events.append((event.kind, set(event.motes)))
            if event.kind == "silent_region":
                assert self.lost.isdisjoint(event.motes), "a region is raised once"
                self.lost |= set(event.motes)
                self.open |= set(event.motes)
            elif event.kind == "region_heard":
                assert self.open >= set(event.motes), "and ended once"
                self.open -= set(event.motes)
        assert self.open == {mote for one in self.office.memory.alarms for mote in one.motes + one.returned}
        self.lost -= self.motes(State.heard)
        assert all(self.minute - self.last_alive[mote] <= 90 for mote in self.motes(State.heard))

    def motes(self, state: State) -> set[int]:
        return {mote for mote, one in enumerate(self.office.memory.states) if one == state}

    def alarms(self) -> list:
        return [one for one in self.events if one[0] not in ("silent_motes", "motes_heard")]


@pytest.mark.parametrize("seed", range(40))
def test_each_landslide_is_raised_once_and_ended_once_and_no_return_raises_an_alarm(seed):
    rng = Random(seed)
    season = Season(motes := rng.choice([10, 25, 60])).play(rng.randrange(60, 120))
    for _ in range(3):
        fallen = rng.sample(range(1, motes), min(motes // 5, 10) + rng.randrange(2))
        season.dead = set(fallen[: rng.randrange(2)])  # one may miss a round before the others fall
        season.play(ROUND_MINUTES).dead = set(fallen)
        season.play(rng.choice([1, 50, 100, 200]), down := rng.choice(["", "gateway", "uplink", "office"]))
        season.play(130)
        assert season.open == set(fallen) == season.motes(State.silent), down
        while season.dead:
            season.dead -= set(rng.sample(sorted(season.dead), rng.randint(1, len(season.dead))))
            season.play(rng.randrange(30, 90))
        assert not season.open and season.motes(State.heard) == season.everyone
        kinds = {kind for kind, _ in season.events}
        assert "cut_off" not in kinds and (down in ("gateway", "uplink") or "gateway_unheard" not in kinds)
        season.events.clear()


def test_one_round_after_a_gateways_power_cut_makes_no_mote_silent():
    season = Season(60).play(60).play(180, "gateway")
    season.dead = set(range(40, 60))
    season.play(ROUND_MINUTES).dead = set()
    assert [kind for kind, _ in season.play(120).events] == ["gateway_unheard", "gateway_heard"]


def test_motes_that_die_days_apart_are_no_region():
    season = Season(10).play(60)
    for mote in 7, 8, 9:
        season.dead.add(mote)
        season.play(300)
    assert season.events == [("silent_motes", {mote}) for mote in (7, 8, 9)]


def test_motes_that_have_returned_count_towards_the_next_landslide():
    season = Season(15).play(60)
    for season.dead in {1, 2, 3, 4, 5}, {1, 2, 3}, {1, 2, 3, 4, 5, 6}, set():
        season.play(180)
    assert season.alarms()[:2] == [("silent_region", {1, 2, 3, 4, 5}), ("silent_region", {4, 5, 6})]
    assert not season.open


def test_a_new_gateway_makes_no_region_of_motes_that_died_days_apart():
    season = Season(10).play(60)
    for mote in 7, 8:
        season.dead.add(mote)
        season.play(300)
    season.office.forget(0)
    assert season.play(300).motes(State.silent) == {7, 8} and not season.alarms()


def test_a_side_that_dies_with_its_gateway_no_longer_holds_the_alarm_of_sealing_open():
    assert [one for one in events_of_a_split(range(20, 24), dies_at=5) if "sealing" in one] == [
        "sealing_stopped",
        "sealing_again",
    ]


def test_motes_that_were_cut_off_still_raise_an_alarm_once_they_are_known_to_be_silent():
    office, events = Office(survey_of(10)), []
    for minute in range(0, 600, ROUND_MINUTES):
        heard = range(10) if minute < 60 else range(8) if minute > 300 else ()
        items = [news(60 * minute, heard, 0)] * bool(heard)
        events += office.take(0, upload(0, *items), 60 * minute).events
    assert [(one.kind, one.motes) for one in events if one.kind != "motes_heard"] == [
        ("cut_off", tuple(range(10))),
        ("region_heard", tuple(range(8))),
        ("silent_region", (8, 9)),
    ]


def test_an_alarm_that_release_0_6_0_raised_gets_its_ending():
    season = Season(10).play(60)
    season.dead = {8, 9}
    stored = msgspec.to_builtins(season.play(120).office.memory, builtin_types=[bytes])
    del stored["alarms"]
    season.office = Office(
        season.office.survey, msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=Memory)
    )
    season.play(60).dead = set()
    assert season.play(60).alarms() == [("silent_region", {8, 9}), ("region_heard", {8, 9})]


def events_of_a_split(*small_sides: range, heals_at: int = 99, dies_at: int = 99) -> list[str]:
    """The first mote of each side is a gateway. After two rounds of all, only the large side seals."""
    office, events, sides = Office(survey_of(24)), [], [range(16), *small_sides]
    for turn in range(12):
        for place, side in enumerate(sides if turn < dies_at else sides[:1]):
            is_split = 2 <= turn < heals_at
            at_s = 60 * ROUND_MINUTES * turn + 120 * place * is_split
            state = uplink.NOT_SEALED if is_split and place else uplink.SEALED
            item = news(at_s, side if is_split else range(24), 60, state)
            events += office.take(side[0], upload(side[0], item), at_s + 60).events
    return [one.kind for one in events if one.is_alarm]


@pytest.mark.parametrize("sides", [[range(16, 24)], [range(16, 20), range(20, 24)]])
def test_sides_that_seal_nothing_raise_one_alarm_though_each_has_a_gateway(sides):
    assert events_of_a_split(*sides) == ["sealing_stopped"]
    assert events_of_a_split(*sides, heals_at=8) == ["sealing_stopped", "sealing_again"]


@pytest.mark.parametrize("ticks_first", [False, True])
def test_news_that_waited_while_the_office_was_paused_is_not_fresh(tmp_path, ticks_first):
    survey, clock_s = survey_of(10), [1000.0]
    store = Store(tmp_path / "archive.sqlite", survey)
    service = Service(Office(survey), store, lambda: clock_s[0], lambda: [0])
    service.take(0, upload(0, news(900, range(10), 100)))
    sent = upload(0, news(1000, range(10), 0))
    clock_s[0] += 3 * 3600
    if ticks_first:
        service.tick()
    service.take(0, sent)
    store.close()
    assert set(service.office.memory.states) == {State.unknown}


def test_a_gateway_forgets_the_news_of_an_earlier_boot_and_keeps_its_readings():
    disk, survey = Disk(), survey_of(10)
    disk.keep([news(0, range(10)), taken := batch(survey, [signed(survey, 1, 0, b"frost")])], 0)
    disk.forget_news()
    assert [one.item(0) for one in disk.next_to_send(0, 10_000)] == [taken]
