"""A drone may pass before the next heartbeat would find that a flash works again."""

from frostline.formats.call import pack_call
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import fail


def test_a_mote_has_its_frames_back_as_soon_as_its_flash_works_again(host: MoteHost, monkeypatch) -> None:
    host.wait(1)
    budget = host.mote.radio.budget
    with monkeypatch.context() as failing:
        failing.setattr(type(host.flash), "program", fail)
        for _ in range(100):
            budget.charge()
        assert not budget.reserve()
    host.offer()
    host.wait(20)
    assert host.ask(pack_call(())) and budget.frames_left()
