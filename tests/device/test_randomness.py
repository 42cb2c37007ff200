"""A board whose kernel gives the same numbers at every boot, and whose clock starts at the same time."""

import os
import random
import time

import pytest

from frostline.device.clock import SurveyClock
from frostline.device.host import Host
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import PARENT, answer_for, has_voted, joined, offer_for, sealing, tell, wave
from tests.support.small_mesh import SURVEY


@pytest.fixture
def boot(monkeypatch: pytest.MonkeyPatch):
    flash = MemoryFlash(deployed())

    def boot() -> MoteHost:
        """With the randomness that a device's host would give it."""
        kernel = random.Random(1).randbytes
        monkeypatch.setattr(os, "urandom", kernel)
        monkeypatch.setattr(random, "_urandom", kernel)
        monkeypatch.setattr(time, "time_ns", lambda: 0)
        rng = Host(lambda _config, _flash, rng, *_: rng, SURVEY.config_of(0), "", flash, SurveyClock(0)).mote
        return MoteHost(flash, rng=rng)

    boot().offer()  # since a first boot draws differently
    return boot


def test_a_decision_for_an_earlier_boot_seals_nothing(boot) -> None:
    first = joined(boot())
    recorded = wave(), offer_for(first), sealing()
    tell(first, PARENT, recorded[1])
    assert has_voted(first)

    second = boot()
    reading = second.offer()
    for message in recorded:
        tell(second, PARENT, message)
        answer_for(second, 120)
    assert (reading, "sealed") not in second.notices


def test_two_boots_give_no_two_readings_one_id(boot) -> None:
    assert boot().offer() != boot().offer()
