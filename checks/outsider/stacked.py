"""Seasons in which large faults fall on the same motes, one after another. `frostline run` plays them."""

from basins import lay_out, traffic, write_scenario
from drone import Drone
from program import call
from staged import fault, hold_to_plan


def look(at, motes):
    return {"at": at, "motes": list(motes)}


def creep(at, motes, steps):
    """A clock at eleven times its pace, in steps too small for a mote to take for a sleep."""
    return [fault(round(at + step * 0.005, 3), "skew", motes, hours=0.05) for step in range(steps)]


def play(folder, motes, hourly, hours, faults, flights, window=48, aimed=(), pace=()):
    """`aimed` are (at, mote) of readings besides the k - 1 an hour. Each flight goes into one archive."""
    offers = traffic(motes, hourly - 1, hours, folder.name)
    offers = sorted(offers + [(at, mote, f"{n + 1:0128x}") for n, (at, mote) in enumerate(aimed)])
    scenario = write_scenario(folder, hourly, hours, faults, flights, offers, window)
    call("run", scenario, "--out", folder / "run", *pace)
    record, drone = hold_to_plan(folder / "run", offers, faults), Drone(folder / "run")
    for flight in record.flights:
        drone.fly("--flight", flight.number, *["--roll-call"] * flight.roll_call)
    record.archives, record.rest = drone.archives, 1
    record.troubles += drone.troubles()
    return record


def clocks(folder):
    """Clocks stop, creep past the window and go back to zero, and their motes reboot and lose their flash."""
    motes = len(lay_out(folder, "wedge"))
    everyone, west, east = range(motes), range(24), range(motes - 55, motes)
    faults = [
        fault(1.4, "freeze", everyone, until=3),
        fault(2, "skew", west, hours=-1.6),
        fault(3.4, "crash", range(12, 36), until=3.5),
        *creep(4.2, west[::3], 1000),
        fault(5.6, "crash", west, until=5.7),
        fault(6.5, "rollback", west[:12], until=6.6, to=3.2),
        fault(9.6, "partition", east, until=10.6),
        fault(9.7, "wipe", east, until=9.9),
        fault(9.8, "skew", east, hours=-9.9),
        fault(11.2, "rollback", east[::2], until=11.3, to=0),
    ]
    flights = [look(at, everyone) for at in (1.3, 4, 7.3, 9.4)]
    flights += [look(10.3, east), look(11.35, everyone), {"at": 12.9}]
    return play(folder, motes, 46, 13, faults, flights)


def rejoin(folder):
    """A quorum is written off, rejoins at a roll call cut short, rolls back, and outlives the rest."""
    motes = len(lay_out(folder, "wedge"))
    everyone, west, east = range(motes), range(54), range(motes - 47, motes)
    faults = [
        fault(1.4, "freeze", east, until=3),
        fault(2.9, "partition", east, until=5.4),
        fault(6.4, "rollback", east[:30], until=6.5, to=1.2),
        fault(6.4, "crash", east[30:], until=6.5),
        fault(8.6, "destroy", west),
    ]
    flights = [look(1.3, everyone), {"at": 1.8, "briefs": [0, 1]}, {"at": 3.9, "briefs": list(east)}]
    flights += [look(5.3, east), look(6.3, east), look(6.55, everyone), look(8.5, everyone), {"at": 8.7}]
    flights += [{"at": 9.2, "retire": list(west), "briefs": [motes - 1]}, look(9.9, everyone), {"at": 15.4}]
    return play(folder, motes, 40, 16, faults, flights, window=4)


def grounded(folder):
    """A window of three hours. Flights are further apart, and readings seal after their hour was flown."""
    motes = len(lay_out(folder, "tarn"))
    everyone, wiped, frozen = range(motes), range(33), range(33, motes)
    faults = [
        # Mote 60 loses a reading in one rollback, and has it again after another.
        fault(1.55, "rollback", [60], until=1.56, to=1.45),
        fault(4, "rollback", [60], until=4.01, to=1.52),
        # Mote 61 is cut off with readings that it takes while its clock is set back.
        fault(4.6, "partition", [61], until=11),
        fault(4.7, "skew", [61], hours=-4),
        fault(5.5, "skew", [61], hours=4),
        fault(5.9, "crash", [61], until=6.4),
        fault(10.1, "wipe", wiped, until=10.2),
        fault(14.2, "freeze", frozen, until=14.4),
    ]
    flights = [look(1.3, everyone), {"at": 3.5}, look(5.7, [61]), look(9.5, [*wiped, *frozen[3:]])]
    # The last look hears a bare quorum, wiped but for three that were frozen and long unvisited.
    flights += [look(15.3, range(36)), {"at": 15.9}]
    return play(folder, motes, 30, 16, faults, flights, window=3, aimed=[(1.5, 60), (4.9, 61), (5.3, 61)])


def loop(folder):
    """One mote reboots every two seconds for an hour, among others that do so every three minutes.

    The pace is slow, or its process would be killed each time before it had booted.
    """
    motes = len(lay_out(folder, "tarn"))
    everyone, patch = range(motes), range(30, 36)
    starts = [1 + turn / 1800 for turn in range(1800)]
    faults = [fault(round(at, 6), "crash", [34], until=round(at + 0.00003, 6)) for at in starts]
    starts = [0.9 + turn / 20 for turn in range(26)]
    faults += [fault(round(at, 2), "crash", patch, until=round(at + 0.01, 2)) for at in starts]
    faults += [fault(1.5, "skew", patch[:4], hours=-1.5), fault(2.3, "rollback", patch, until=2.35, to=1.4)]
    flights = [look(0.85, everyone), look(2.25, everyone), look(2.4, everyone), {"at": 3.9}]
    return play(folder, motes, 30, 4, faults, flights, pace=("--hour-seconds", 60))
