"""A board whose kernel gives the same numbers at every boot, and whose clock starts at the same time."""

import os
import random
import time

import pytest

from frostline.device.clock import SurveyClock
from frostline.device.host import Host
from frostline.formats.frames import Ack, Decision, Join, Outcome, Phase, SubtreeReport, TreeBeacon, Vote
from frostline.testbed.flash import MemoryFlash, deployed
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import ASSIGNMENT, PARENT, assign, joined, wait_for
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
    wait_for(first, lambda: first.said(SubtreeReport))
    assign(first)
    wait_for(first, lambda: first.said(Vote))
    nonce = first.said(Vote)[-1].join_nonce

    second = boot()
    reading = second.offer()
    second.hear(PARENT, TreeBeacon(0, 7, 0, 8))
    wait_for(second, lambda: second.said(Join))
    for recorded in (
        Ack(Phase.JOIN, 0, (nonce,)),
        ASSIGNMENT._replace(children=(nonce, 10, 0)),
        Decision(Outcome.SEALED, passed=1, children=(2 * nonce + 1,)),
    ):
        second.hear(PARENT, recorded)
        second.wait(120)
    assert (reading, "sealed") not in second.notices


def test_two_boots_give_no_two_readings_one_id(boot) -> None:
    assert boot().offer() != boot().offer()
