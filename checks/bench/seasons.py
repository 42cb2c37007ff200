"""What is done to the bench. Motes stand six to a row, and each hears the eight round it."""

import signal
import time

from checks.bench.mishaps import mishaps
from checks.bench.rig import MOTES, WINDOW, Rig

_LONER = 29  # a corner, which is cut off for longer than the window
_LANDSLIDE = 0, 1, 2, 6, 7, 8, 12, 13, 14, 4, 22, 26  # 40%, of which nine are a corner


def _kill(drone):
    drone.kill()


def _pause(drone):
    drone.send_signal(signal.SIGSTOP)
    time.sleep(10)  # twenty minutes of the survey
    drone.send_signal(signal.SIGCONT)


def daemons(folder):
    """Every kind of fault and of upkeep, under a full load."""
    with Rig(folder, seed=1, spares={30: 15, 31: 20}) as rig:
        rig.begin()
        rig.cut_off(_LONER)
        _crashes_and_lost_flash(rig)
        _upkeep(rig)
        _recovery_and_landslide(rig)
        return rig.finish()


def _crashes_and_lost_flash(rig):
    rig.wait(1)
    early = rig.back_up([9, 10])
    rig.wait_for_a_round()
    rig.kill(7, 14, 21)
    rig.pause(8, 16)
    rig.start(7, 14, 21)
    rig.wait(0.3)
    rig.resume(8, 16)
    rig.fly("--roll-call")
    rig.wait_for_a_round()
    rig.kill(9, 10, 19, 3)
    rig.roll_back(early)
    rig.wipe(19, 3)
    rig.start(9, 10, 19, 3)
    rig.fly(upset=_kill)
    flight = rig.fly(upset=_pause)
    rig.keep_for_probes(flight.current | set(range(MOTES)) - {9, 10, 19, 3})


def _upkeep(rig):
    """Mote 15 is replaced and mote 20 is stolen. Others miss the roll call, or miss or lose the new key."""
    rig.kill(15)
    rig.add(30)
    rig.pause(5)
    rig.fly("--retire", 15, "--roll-call")
    rig.resume(5)
    under_the_old_key = rig.back_up([11, 27])
    rig.wait_for_a_round()
    rig.kill(20)
    rig.fly("--retire", 20, "--new-key", upset=_kill)
    rig.pause(24)
    rig.fly("--retire", 20, "--new-key")
    rig.resume(24)
    rig.add(31)
    rig.wait_for_a_round()
    rig.kill(11, 27, 18)
    rig.roll_back(under_the_old_key)
    rig.wipe(18)
    rig.start(11, 27, 18)
    rig.wait(max(0.5, rig.began + WINDOW + 2 - rig.hour))
    rig.heal(_LONER)
    rig.keep_for_probes(rig.fly("--give-key", "24,31", "--roll-call").current)


def _recovery_and_landslide(rig):
    upkeep_ended = rig.hour
    rig.wait_for_a_round()
    rig.cut_off(0, 1, 6, 7, 12)
    rig.wait(0.5)
    rig.heal(0, 1, 6, 7, 12)
    rig.wait_for_a_round()
    for _ in range(6):
        rig.kill(21)
        rig.start(21)
    rig.fly("--roll-call", upset=lambda drone: drone.terminate())
    rig.fly("--roll-call")
    rig.wait(2)
    rig.fly()
    rig.wait(upkeep_ended + WINDOW + 2 - rig.hour)
    rig.fly()
    rig.wait(0.7)
    rig.wait_for_a_round()
    rig.kill(*_LANDSLIDE)
    rig.keep_for_probes(rig.fly().current)


def planted(folder):
    """All motes lose their flash, and a slow clock that is confirmed dates that. The rules must see it.

    The record calls it a plain crash, as it would if the daemon itself had lost the flash and not known.
    """
    with Rig(folder, seed=2) as rig:
        rig.begin()
        rig.wait(3.5)
        rig.kill(*range(MOTES))
        for mote in range(MOTES):
            rig.flash(mote).unlink()
        rig.start(*range(MOTES))
        rig.keep_for_probes(range(MOTES))
        for hours in 2, WINDOW / 4:  # the last is for the sensors to ask again
            rig.fly("--trust-clock", clock_off=-3)
            rig.wait(hours)
        return rig.finish()


# By season: how to play it, and the rules that it must break.
BENCHES = {
    "daemons": (daemons, ()),
    "daemons-mishaps": (mishaps, ()),
    "daemons-planted": (planted, ("a_quorum_of_flashes_decodes", "exports_hide_nothing", "fates_stand")),
}
