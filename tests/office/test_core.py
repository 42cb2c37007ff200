"""The office's rules, with made-up uploads and a made-up clock."""

import random

import msgspec
import pytest

from frostline.formats import uplink
from frostline.formats.dates import Calendar
from frostline.formats.survey import Survey
from frostline.geo.geography import UNKNOWN
from frostline.office.alarms import describe
from frostline.office.core import FALSE_BATCHES_PER_HOUR, Memory, Office, Refused, Replayed, Throttled
from tests.support.uploads import batch, news, signed, upload

SURVEY = Survey("ridge", 60, 20, "pages", b"k" * 32)
ALL = set(range(60))
ROUND_S = 27 * 60
REPORTED_AFTER_S = 180


class Story:
    """Rounds at their usual pace, and a tick each minute."""

    def __init__(self, survey=SURVEY):
        self.office, self.now_s = Office(survey), 0
        self.states, self.since_s, self.events = {}, {}, []

    def rounds(self, count, heard_by, **of_the_round):
        """`heard_by` has the motes that each gateway with an uplink hears."""
        for _ in range(count):
            began_s = self.now_s
            self.wait(REPORTED_AFTER_S)
            for gateway, heard in heard_by.items():
                item = news(began_s + 20 * min(heard), heard, REPORTED_AFTER_S, **of_the_round)
                self.note(self.office.take(gateway, upload(gateway, item), self.now_s))
            self.wait(ROUND_S - REPORTED_AFTER_S)
        return self

    def wait(self, seconds):
        for _ in range(seconds // 60):
            self.now_s += 60
            self.note(self.office.tick(self.now_s))

    def note(self, outcome):
        for at_s, mote, state in outcome.changes:
            assert self.states.get(mote, "unknown") != state
            self.states[mote], self.since_s[mote] = state, at_s
        self.events += outcome.events

    def motes(self, state):
        return {mote for mote in range(self.office.survey.motes) if self.states.get(mote, "unknown") == state}

    def told(self):
        events, self.events = self.events, []
        return [(one.kind, set(one.motes)) for one in events]


def test_a_landslide_is_one_alarm_within_the_hour_and_its_end_is_another():
    story, fallen = Story().rounds(3, {0: ALL}), set(range(40, 60))
    fell_s = story.now_s - ROUND_S + 1  # the worst case: just after they were last heard
    assert story.motes("heard") == ALL and not story.told()
    story.rounds(20, {0: ALL - fallen})
    assert story.told() == [("silent_region", fallen)] and story.motes("silent") == fallen
    assert max(story.since_s.values()) - fell_s <= 3_600
    assert story.rounds(1, {0: ALL}).told() == [("region_heard", fallen)]


def test_one_missed_round_names_nobody():
    story = Story().rounds(2, {0: ALL}).rounds(1, {0: set(range(35))}).rounds(3, {0: ALL})
    assert not story.told() and story.motes("heard") == ALL


def test_in_a_storm_it_takes_two_decided_rounds_to_name_a_region():
    some = set(range(45))
    story = Story().rounds(2, {0: ALL}).rounds(1, {0: some}, is_stormy=1)
    story.rounds(1, {0: some}, is_stormy=1, state=uplink.UNDECIDED)
    assert not story.rounds(1, {0: ALL}, is_stormy=1).told()
    assert story.rounds(2, {0: some}, is_stormy=1).told() == [("silent_region", ALL - some)]


def test_a_lone_mote_is_a_notice_and_no_alarm():
    story = Story().rounds(2, {0: ALL}).rounds(3, {0: ALL - {7}})
    assert [(one.motes, one.is_alarm) for one in story.events] == [((7,), False)]


def test_a_mote_that_no_round_ever_had_falls_silent_too():
    assert Story().rounds(4, {0: ALL - {7}}).motes("silent") == {7}


def test_motes_are_unknown_while_their_gateway_is_not_heard_and_a_silence_is_not_told_twice():
    left = set(range(45))
    story = Story().rounds(2, {0: ALL}).rounds(3, {0: left})
    story.told()
    story.rounds(4, {})
    assert story.told() == [("gateway_unheard", {0})] and story.motes("unknown") == ALL
    assert story.office.memory.is_sealing is None
    story.rounds(1, {0: left})
    assert story.told() == [("gateway_heard", {0})] and story.motes("silent") == ALL - left


def test_the_far_side_of_a_split_is_unknown_without_its_own_gateway():
    near, far = set(range(40)), set(range(40, 60))
    story = Story().rounds(2, {0: ALL, 59: ALL}).rounds(6, {0: near, 59: far})
    assert story.motes("heard") == ALL
    story.rounds(6, {0: near})
    assert story.motes("unknown") == far and story.told() == [("gateway_unheard", {59})]


def test_a_region_that_takes_one_gateway_with_it_is_named_by_the_other():
    story = Story().rounds(2, {0: ALL, 59: ALL}).rounds(3, {0: set(range(40))})
    assert story.motes("silent") == set(range(40, 60))


def test_a_gateway_that_may_itself_be_cut_off_raises_an_alarm_and_calls_nobody_silent():
    few = set(range(8))
    story = Story().rounds(2, {0: ALL}).rounds(30, {0: few})
    assert story.told() == [("cut_off", ALL - few)] and story.motes("unknown") == ALL - few


@pytest.mark.parametrize("minutes", range(30, 200, 10))
def test_an_uplink_that_was_down_casts_no_doubt_on_the_motes(minutes):
    """The gateway's first call afterwards only tries the line, and its news follows."""
    story = Story().rounds(3, {0: ALL})
    story.note(story.office.take(0, upload(0), story.now_s))
    story.wait(60 * minutes)
    story.note(story.office.take(0, upload(0, waiting_bytes=900), story.now_s))
    story.wait(60)
    story.rounds(2, {0: ALL})
    assert {kind for kind, _ in story.told()} <= {"gateway_unheard", "gateway_heard"}
    assert story.motes("heard") == ALL


def test_a_gateway_that_calls_but_hears_no_round_is_cut_off():
    story = Story().rounds(3, {0: ALL})
    for _ in range(4):
        story.wait(ROUND_S)
        story.note(story.office.take(0, upload(0), story.now_s))
    assert story.told() == [("cut_off", ALL)] and story.motes("unknown") == ALL


def test_old_news_of_a_backlog_calls_nobody_heard_or_silent():
    office, day_s = Office(SURVEY), 86_400
    items = [news(0, ALL, 2 * day_s), *(news(at_s, range(40), day_s - at_s) for at_s in (2_000, 4_000))]
    assert not office.take(0, upload(0, *items), 2 * day_s).changes


def test_sealing_is_told_to_stop_and_to_begin_again():
    story = Story().rounds(2, {0: ALL}).rounds(1, {0: ALL}, state=uplink.NOT_SEALED).rounds(1, {0: ALL})
    assert not story.told()
    assert story.rounds(5, {0: ALL}, state=uplink.NOT_SEALED).told() == [("sealing_stopped", set())]
    assert story.rounds(2, {0: ALL}, state=uplink.EMPTY).told() == [("sealing_again", set())]


def test_a_round_of_one_stripe_says_nothing_of_the_others():
    survey = Survey("wide", 4_000, 1_600, "pages", b"k" * 32)
    stripes = [{mote for mote in range(4_000) if survey.stripe_of(mote) == one} for one in (0, 1)]
    story = Story(survey)
    for turn in range(8):
        story.rounds(1, {0: stripes[turn % 2]}, stripe=turn % 2)
    assert survey.stripes == 2 and len(story.motes("heard")) == 4_000 and not story.told()


def test_only_readings_that_their_sources_signed_come_out():
    true = [signed(SURVEY, mote, 100, b"t") for mote in range(9)]
    forged = signed(SURVEY, 3, 100, b"f")[:-1] + b"?"
    foreign = batch(Survey("ridge", 60, 20, "pages", b"x" * 32), true[:1])
    raw = upload(0, batch(SURVEY, [*true[1:], forged]), foreign, batch(SURVEY, true[1:3]))
    outcome = Office(SURVEY).take(0, raw, 200)
    assert outcome.readings == true[1:] and [one.kind for one in outcome.events] == ["false_readings"]


def test_a_gateway_has_few_guesses_at_a_mac():
    office, forged = Office(SURVEY), batch(SURVEY, [signed(SURVEY, 3, 100)[:-1] + b"?"])
    with pytest.raises(Throttled):
        office.take(0, upload(0, *[forged] * (FALSE_BATCHES_PER_HOUR + 2)), 200)
    with pytest.raises(Throttled):
        office.take(0, upload(0), 200)
    office.take(1, upload(1), 200)
    office.take(0, upload(0, forged), 600)


def test_a_gateway_can_sign_no_more_readings_than_a_mesh_could_carry():
    office, own = Office(SURVEY), batch(SURVEY, [signed(SURVEY, 0, 100) for _ in range(250)])
    for _ in range(3):
        office.take(1, upload(1, *[own] * 20), 200)  # they are another mote's
    office.take(0, upload(0, *[own] * 50), 200)
    with pytest.raises(Throttled):
        office.take(0, upload(0), 200)
    office.take(0, upload(0), 500)


def test_news_that_a_fast_clock_has_dated_is_dropped_when_the_clock_is_set_right():
    story = Story().rounds(1, {0: ALL})
    story.now_s += 10**7
    story.rounds(1, {0: ALL})
    story.now_s -= 10**7
    assert story.rounds(4, {0: set(range(40))}).motes("silent") == set(range(40, 60))


def test_a_refused_upload_changes_nothing():
    office, first = Office(SURVEY), upload(0, news(0, ALL), batch(SURVEY, [signed(SURVEY, 1, 0)]))
    office.take(0, first, 100)
    before, rng = msgspec.msgpack.encode(office.memory), random.Random(1)
    with pytest.raises(Replayed):
        office.take(0, first, 200)
    cut = (upload(0, news(0, ALL))[:-end] for end in range(1, 20))
    for raw in upload(1), b"", *cut, *(b"\1" + rng.randbytes(40) for _ in range(50)):
        with pytest.raises(Refused):
            office.take(0, raw, 200)
    assert msgspec.msgpack.encode(office.memory) == before


def test_any_upload_that_parses_can_be_taken_and_remembered():
    rng, office, sizes = random.Random(2), Office(SURVEY), []

    def number():
        return rng.getrandbits(rng.choice([1, 3, 8, 24, 48]))

    for step in range(300):
        name = rng.getrandbits(3), rng.getrandbits(2)
        told = uplink.RoundNews(
            number(), *name, rng.randrange(4), *(number() for _ in "abcd"), rng.randbytes(20)
        )
        taken = uplink.TakenBatch(number(), *name, 0, 0, rng.randbytes(rng.randrange(200)))
        raw = upload(step % 3, told, taken, disk=number(), waiting_bytes=number())
        outcome = office.take(step % 3, raw, 600 * step)
        assert not outcome.readings
        assert all(describe(one, UNKNOWN, Calendar.from_unix(2e9)) for one in outcome.events)
        office.memory = msgspec.msgpack.decode(msgspec.msgpack.encode(office.memory), type=Memory)
        sizes.append(len(msgspec.msgpack.encode(office.memory)))
    assert max(sizes) < 6_000
    assert max(sizes[200:]) < max(sizes[100:200]) + 100  # no table grows by even a byte an upload
    kept = office.memory.gateways.values()
    assert [(len(one.numbers), len(one.witness.rounds)) for one in kept] == [(16, 16)] * 3  # their caps
