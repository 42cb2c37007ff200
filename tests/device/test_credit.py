"""What a host grants its radio for frames that may be the drone's."""

from frostline.device.coprocessor.credit import CREDIT_LOW_S, Credit
from frostline.formats.survey import FRAMES_PER_HOUR, HOUR_S
from tests.support.mote_host import MoteHost


def test_an_hour_of_asking_is_paid_for_durably_and_leaves_the_mesh_its_frames(host: MoteHost) -> None:
    credit, granted_s = Credit(host.mote.radio.budget), 0.0
    while host.clock_s < HOUR_S:
        granted_s += credit.grant_s(True, host.mote.clock.monotonic_s)
        host.wait(5)
    assert 15 < granted_s <= 0.04 * host.reboot().mote.radio.budget.spent()
    assert host.mote.radio.budget.spent() - len(host.sent) < 0.57 * FRAMES_PER_HOUR


def test_only_a_turn_with_a_proven_request_has_it_free(host: MoteHost) -> None:
    budget = host.mote.radio.budget
    credit = Credit(budget)
    while budget.frames_left():
        budget.charge()
    assert not credit.grant_s(True, 0)
    host.visit()
    spent = budget.spent()
    assert [credit.grant_s(True, 0) for _ in range(2)] == [CREDIT_LOW_S, 0] and budget.spent() == spent
