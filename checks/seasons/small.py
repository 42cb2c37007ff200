"""Scripted seasons of 69 to 156 motes on real processes. The drone flies each flight into one archive."""

import math
import random

from checks.drone import Drone
from checks.seasons.plan import SPACING_M, Plan, spans

SHAPES = {
    "ring": lambda x, y: 2.5 < math.hypot(x, y) < 7.4,
    "dumbbell": lambda x, y: math.hypot(abs(x) - 6, y) < 4.2 or (abs(x) < 3 and abs(y) < 2),
    "wedge": lambda x, y: 0 <= x < 13 and abs(y) <= 1.5 + x * 0.42,
    "tarn": lambda x, y: math.hypot(x, y) < 4.6,
}


def small_plan(shape, hourly, hours, **settings):
    """Ids run from west to east."""
    dice = random.Random(shape)
    cells = [(x, y) for x in range(-15, 16) for y in range(-15, 16) if SHAPES[shape](x, y)]
    places = [tuple(round((c + 15 + dice.uniform(-0.2, 0.2)) * SPACING_M, 1) for c in cell) for cell in cells]
    links = {}
    for one, other, span in spans(places):
        if span < 1.7:
            links[one, other] = round(dice.uniform(0.8, 0.98), 2)
        elif span < 2.1 and dice.random() < 0.6:  # grey, and often one-way
            links[one, other] = round(dice.uniform(0.1, 0.6), 2)
    return Plan(7, hourly, hours, places, links, **settings)


def traffic(plan, hourly, seed):
    """(at, mote, payload). A third of each hour's readings come at once, from three motes."""
    dice = random.Random(seed)
    offers = []
    for hour in range(plan.hours):
        burst_at = hour + dice.uniform(0.02, 0.9)
        busy = dice.sample(plan.motes, 3)
        for number in range(hourly):
            slot = hour + dice.uniform(0.02, 0.95), dice.choice(plan.motes)
            at, mote = slot if number % 3 else (burst_at + number * 1e-5, dice.choice(busy))
            # Some payloads are nearly all one byte, to try the packing of bytes that a batch shares.
            filler = dice.choice([dice.randbytes(56), bytes(56), b"\xff" * 56])
            offers.append((round(at, 6), mote, (filler + dice.randbytes(8)).hex()))
    return sorted(offers)


def fly_with_interruptions(record):
    drone = Drone(record.run)
    for flight in record.flights:
        drone.interrupt("--flight", flight.number)
        drone.interrupt("--flight", flight.number, "--route", "lawnmower")
        drone.fly("--flight", flight.number, "--loss", 0.3)
    return drone.add_to(record)


def play_stacked(plan, folder, *options, aimed=()):
    """For large faults that fall on the same motes. `aimed` are (at, mote) besides k - 1 readings an hour."""
    extra = [(at, mote, f"{n + 1:0128x}") for n, (at, mote) in enumerate(aimed)]
    plan.offers = sorted(traffic(plan, plan.hourly - 1, folder.name) + extra)
    plan.rest = 1
    record = plan.play(folder, "run", *options)
    drone = Drone(record.run)
    for flight in record.flights:
        drone.fly("--flight", flight.number, *(["--roll-call"] if flight.roll_call else []))
    return drone.add_to(record)


def slide(folder):
    """A ring round a lake meets every kind of fault, then loses 40% just before a flight."""
    plan = small_plan("ring", 46, 16)
    dice = random.Random(1)
    motes = plan.nearest(plan.places[0], plan.motes)
    quarter = len(motes) // 4
    buried = motes[:quarter] + dice.sample(motes[quarter:-1], len(motes) * 15 // 100)
    others = dice.sample(motes[:-25], 60)
    plan.lone = motes[-1:]
    plan.fault(0.7, "echo", plan.motes[::2], until=7, chance=0.2, delay=1.5)
    for n in range(8):
        plan.fault(1 + n / 4, "crash", others[3 * n : 3 * n + 3], until=1.2 + n / 4)
    plan.fault(2.2, "wipe", plan.lone, until=2.3)
    plan.fault(3.3, "freeze", others[24:36], until=4.4)
    plan.fault(3.6, "wipe", others[36:42], until=3.8)
    plan.fault(4.1, "rollback", others[42:50], until=4.3, to=1.2)
    plan.fault(4.5, "corrupt", others[50:55], bits=40)
    plan.fault(4.7, "skew", others[55:58], hours=60)
    plan.fault(4.8, "skew", others[58:], hours=-3)
    plan.fault(5.0, "loss", motes[:40], until=6, loss=0.3)
    plan.fault(7.4, "destroy", buried)
    plan.look(2.1, 3.5, 3.82, 4.32, 5.4, 7.3, 7.43, 11)
    plan.roll_call(9.1, 15.9)
    plan.offers = traffic(plan, plan.hourly, folder.name)
    return fly_with_interruptions(plan.play(folder, "run"))


def neck(folder):
    """Two lobes. The far end is cut off, rolled back while alone, written off, and comes back."""
    plan = small_plan("dumbbell", 60, 16)
    far = plan.motes[-40:]
    half = range(len(plan.motes) // 2)
    plan.fault(2.3, "partition", far, until=5.6)
    plan.fault(4.2, "rollback", far[10:], until=4.4, to=0.9)
    plan.fault(6.2, "freeze", range(20), until=7.4)
    plan.fault(7.9, "partition", half, until=9.3)
    plan.fault(8.4, "wipe", half[-15:], until=8.5)
    plan.fault(9.0, "crash", half, until=9.35)
    plan.look(2.2, 4.1, 4.45, 5.5, 7.45, 8.6, 9.4, 12)
    plan.roll_call(6.9, 10.5, 15.9)
    plan.offers = traffic(plan, plan.hourly, folder.name)
    return fly_with_interruptions(plan.play(folder, "run"))


def clocks(folder):
    """Clocks stop, creep past the window and go back to zero, and their motes reboot and lose their flash."""
    plan = small_plan("wedge", 46, 13)
    west = range(24)
    east = plan.motes[-55:]
    plan.fault(1.4, "freeze", plan.motes, until=3)
    plan.fault(2, "skew", west, hours=-1.6)
    plan.fault(3.4, "crash", range(12, 36), until=3.5)
    for step in range(1000):  # eleven times the true pace, in steps too small to be taken for a sleep
        plan.fault(round(4.2 + step * 0.005, 3), "skew", west[::3], hours=0.05)
    plan.fault(5.6, "crash", west, until=5.7)
    plan.fault(6.5, "rollback", west[:12], until=6.6, to=3.2)
    plan.fault(9.6, "partition", east, until=10.6)
    plan.fault(9.7, "wipe", east, until=9.9)
    plan.fault(9.8, "skew", east, hours=-9.9)
    plan.fault(11.2, "rollback", east[::2], until=11.3, to=0)
    plan.look(1.3, 4, 7.3, 9.4, 11.35)
    plan.look(10.3, motes=east)
    plan.roll_call(12.9)
    return play_stacked(plan, folder)


def rejoin(folder):
    """A quorum is written off, rejoins at a roll call cut short, rolls back, and outlives the rest."""
    plan = small_plan("wedge", 40, 16, window=4)
    west = list(range(54))
    east = list(plan.motes[-47:])
    plan.fault(1.4, "freeze", east, until=3)
    plan.fault(2.9, "partition", east, until=5.4)
    plan.fault(6.4, "rollback", east[:30], until=6.5, to=1.2)
    plan.fault(6.4, "crash", east[30:], until=6.5)
    plan.fault(8.6, "destroy", west)
    plan.look(1.3, 6.55, 8.5, 9.9)
    plan.look(5.3, 6.3, motes=east)
    plan.roll_call(1.8, briefs=[0, 1])
    plan.roll_call(3.9, briefs=east)
    plan.roll_call(9.2, retire=west, briefs=east[-1:])
    plan.roll_call(8.7, 15.4)
    return play_stacked(plan, folder)


def grounded(folder):
    """A window of three hours. Flights are further apart, and readings seal after their hour was flown."""
    plan = small_plan("tarn", 30, 16, window=3)
    wiped = range(33)
    frozen = plan.motes[33:]
    # Mote 60 loses a reading in one rollback, and has it again after another.
    plan.fault(1.55, "rollback", [60], until=1.56, to=1.45)
    plan.fault(4, "rollback", [60], until=4.01, to=1.52)
    # Mote 61 is cut off with readings that it takes while its clock is set back.
    plan.fault(4.6, "partition", [61], until=11)
    plan.fault(4.7, "skew", [61], hours=-4)
    plan.fault(5.5, "skew", [61], hours=4)
    plan.fault(5.9, "crash", [61], until=6.4)
    plan.fault(10.1, "wipe", wiped, until=10.2)
    plan.fault(14.2, "freeze", frozen, until=14.4)
    plan.look(1.3)
    plan.look(5.7, motes=[61])
    plan.look(9.5, motes=[*wiped, *frozen[3:]])
    plan.look(15.3, motes=range(36))  # a bare quorum, wiped but for three that were frozen and long unvisited
    plan.roll_call(3.5, 15.9)
    return play_stacked(plan, folder, aimed=[(1.5, 60), (4.9, 61), (5.3, 61)])


def blocks(folder):
    """More than a quorum lose their oldest, their newest or random blocks, some while down, some twice."""
    plan = small_plan("tarn", 40, 14)
    west = plan.motes[:48]
    plan.lone = plan.motes[-1:]
    plan.fault(8.2, "corrupt", plan.lone, blocks=1, place=0)
    plan.fault(9.3, "partition", west, until=10.6)
    plan.fault(9.4, "crash", west[::2], until=9.6)
    plan.fault(9.5, "corrupt", west[:16], blocks=1, place=0)
    plan.fault(9.5, "corrupt", west[16:32], blocks=1, place=1)
    plan.fault(9.5, "corrupt", west[32:], blocks=2)
    plan.fault(11.5, "corrupt", west[::3], blocks=1, place=1)
    plan.fault(11.51, "crash", west[::3], until=11.6)
    plan.look(9.7, motes=west)
    plan.look(8.1, 10.4, 11.65)
    plan.roll_call(13.9)
    return play_stacked(plan, folder)


def loop(folder):
    """One mote reboots every two seconds for an hour, among others that do so every three minutes.

    The pace is slow, or its process would be killed each time before it had booted.
    """
    plan = small_plan("tarn", 30, 4)
    patch = range(30, 36)
    for at in (1 + turn / 1800 for turn in range(1800)):
        plan.fault(round(at, 6), "crash", [34], until=round(at + 0.00003, 6))
    for at in (0.9 + turn / 20 for turn in range(26)):
        plan.fault(round(at, 2), "crash", patch, until=round(at + 0.01, 2))
    plan.fault(1.5, "skew", patch[:4], hours=-1.5)
    plan.fault(2.3, "rollback", patch, until=2.35, to=1.4)
    plan.look(0.85, 2.25, 2.4)
    plan.roll_call(3.9)
    return play_stacked(plan, folder, "--hour-seconds", 60)
