"""A flight that leaves erased readings on other motes must not put the next flight off."""

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.known import known_bug, promised
from tests.support.obeying import WINDOW_HOURS, Operator

pytestmark = pytest.mark.slow


def assert_the_deadline_stays(field, route):
    facts = field.facts("--trust-clock", route=route)
    with open_archive(field.path) as archive:
        are_home = field.erased_s.keys() <= {one.reading for one in archive.readings()}
    kept_until = min(field.erased_s.values()) / HOUR_S + WINDOW_HOURS + 2
    with promised():
        assert are_home or facts["may_hold"] or facts["next_flight"]["due_at"] <= kept_until


@known_bug("A130")
def test_pages_that_added_motes_hold_are_owed(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.provision("--add", 6)
    field.start(*range(13, 19))
    field.log(1, 0, 13)
    field.obey(range(19))
    field.apart = set(range(12, 19))
    field.log(2, 0, 13)
    field.hold_and_erase(13, [0])
    field.log(4, 0)
    assert_the_deadline_stays(field, range(12))


@known_bug("A132")
def test_pages_are_owed_after_a_long_split_of_motes_that_tell_no_news(tmp_path, monkeypatch):
    """The holders keep no news, as those of release 0.6.0 do not."""
    field = Operator(tmp_path, monkeypatch, 0)
    for mote in range(7):
        monkeypatch.setattr(field.hosts[mote].mote.state.held_news, "note_stored", lambda: None)
    field.apart = set(range(7))
    field.log(2, 0)
    field.hold_and_erase(0, [], 4)
    field.apart = {0}
    field.log(3)
    field.log(3, 12)
    assert_the_deadline_stays(field, range(7, 13))
