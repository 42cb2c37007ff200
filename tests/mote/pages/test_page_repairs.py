"""What mends a wave in place: a child that says everything again, and a relay that is called back."""

import pytest

from frostline.formats import waves
from frostline.formats.hops import is_hop
from frostline.formats.limits import HOUR_S
from frostline.mote.events import RoundStarted, TwinFound
from frostline.mote.pages.context import ARRIVING_BYTES_MIN, HELD_BYTES_MAX, PERIOD_MAX_S
from frostline.mote.pages.lifted import KEY_BYTES
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.pages.stakes import affordable
from tests.support.mote.page_links import Seven


def a_line_before_its_second_turn():
    """With a reading at each mote."""
    mesh = Seven()
    mesh.passes = lambda sender, receiver, _: abs(sender - receiver) == 1
    mesh.hosts[0].offer()
    mesh.wait(HOUR_S / 2)
    return mesh, mesh.sealed() | {host.offer() for host in mesh.hosts}


def assert_sealed_by_one_wave(mesh, readings):
    turns = sum(mesh.count(RoundStarted))
    mesh.wait(PERIOD_MAX_S)
    assert mesh.sealed() == readings and sum(mesh.count(RoundStarted)) <= turns + 1
    assert not any(one.wave.repeat for host in mesh.hosts for one in host.mote.rounds._branches)


def has_load(kind, raw):
    if kind is waves.Offer:
        return bool(waves.parse_offer(raw).data)
    return kind is waves.Report and not waves.parse_report(raw).sums and bool(waves.parse_report(raw).parts)


@pytest.mark.parametrize("lost_kind", [waves.Offer, waves.Report])
def test_pieces_or_votes_that_are_lost_after_they_were_answered_go_again(monkeypatch, lost_kind):
    """As when their helper dies."""
    mesh, readings = a_line_before_its_second_turn()
    take, lost = PageRounds._take_message, set()

    def lose_each_motes_first(self, sender, kind, raw):
        if (
            kind is lost_kind
            and has_load(kind, raw)
            and self._branches[-1].wave.depth <= 1
            and self not in lost
        ):
            lost.add(self)
        else:
            take(self, sender, kind, raw)

    monkeypatch.setattr(PageRounds, "_take_message", lose_each_motes_first)
    for host in mesh.hosts:
        host.mote.rounds._courier._deliver = host.mote.rounds._take_message
    assert_sealed_by_one_wave(mesh, readings)
    assert lost


def test_a_relay_that_forgets_its_wave_is_called_back_and_told_everything_again():
    mesh, readings = a_line_before_its_second_turn()
    while not (
        relays := [
            host.mote.rounds
            for host in mesh.hosts
            for one in host.mote.rounds._branches[-1:]
            if one.wave.turn == 2 and one.wave.depth == 1 and one._children
        ]
    ):
        mesh.wait(0.1)
    relays[0]._stakes.forget()
    relays[0]._drop(list(relays[0]._branches))
    assert_sealed_by_one_wave(mesh, readings)


def test_a_mote_that_drops_each_wave_and_joins_it_again_is_no_twin():
    mesh = Seven()
    mesh.wait(HOUR_S + 60)
    rounds, doubled = mesh.hosts[0].mote.rounds, 0
    for turn in range(10, 13):
        wave = waves.Wave(bytes([turn] * 7), turn, 0, 0, rounds._timetable.forecast)
        for _ in range(2):
            rounds._drop(list(rounds._branches))
            rounds._take_message(1, waves.Wave, wave.pack())
        terms = waves.Terms(wave.forecast)
        terms.twins = [doubled]
        rounds._branches[-1].take_terms(terms, 1)
    assert mesh.count(TwinFound)[0] == 0 and not mesh.hosts[0].mote.state.is_disowned


def test_stray_fragments_are_given_up_before_a_wave_is():
    mesh, _ = a_line_before_its_second_turn()
    rounds = mesh.hosts[3].mote.rounds
    (branch,) = rounds._branches
    branch._wants_piece, branch.page.held_bytes = True, 34_000
    for sender in 2, 4:
        rounds._courier.arrivals.add(
            sender, b"t", [bytes([64 + one]) + b"t" + bytes(114) for one in range(35)]
        )
    assert rounds.held_bytes() > HELD_BYTES_MAX
    rounds._make_room()
    assert rounds._branches == [branch] and rounds.held_bytes() < HELD_BYTES_MAX


def test_under_a_burst_a_relay_forgets_what_its_children_have_before_it_gives_up_a_wave():
    """A fork with 1,779 motes below it once left a full page for want of 452 bytes."""
    mesh, _ = a_line_before_its_second_turn()
    rounds = mesh.hosts[3].mote.rounds
    (branch,) = rounds._branches
    branch._wants_piece, branch.terms.forecast.period_s = True, 600
    branch.children()[0].kept = [key.to_bytes(KEY_BYTES) for key in range(1_600 // KEY_BYTES)]
    branch.release_lifted(HELD_BYTES_MAX)
    branch.page.held_bytes += HELD_BYTES_MAX - rounds.held_bytes()
    rounds._make_room()
    assert rounds._branches == [branch] and branch.children()[0].kept
    assert rounds.held_bytes() <= HELD_BYTES_MAX - ARRIVING_BYTES_MIN // 2


def test_old_readings_take_only_half_of_what_the_relays_can_afford():
    fresh, old = [b"\x7f" * 50] * 30, [b"\xff" * 50] * 200
    assert [len(affordable(fresh + old, 50 * most)) for most in (20, 50, 100, 500)] == [20, 40, 65, 230]
    assert len(affordable(fresh + old, 50 * 100, lifted=50 * 90)) == 10


def test_an_owner_that_is_heard_and_hears_no_report_does_not_keep_the_turns():
    """Alone in its page, it names itself its heir. So each of its waves would come before any election."""
    mesh = Seven()
    mesh.passes = lambda _, receiver, frame: receiver != 0 or not is_hop(frame)
    mesh.wait(HOUR_S / 2)
    assert mesh.count(RoundStarted) == [1, 0, 0, 0, 0, 0, 0]
    for _ in range(4):
        readings = {host.offer() for host in mesh.hosts[1:]}
        mesh.wait(1.5 * HOUR_S)
        assert readings <= mesh.sealed()
