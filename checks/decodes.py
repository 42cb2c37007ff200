"""Decodes of each flight from awkward choices of its answers, which are added to the record."""

import itertools
import json
import random
import shutil
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from checks.field import blind_set
from checks.program import call, read_table, read_verdicts
from checks.record import HOLDS_DOWN, SPOILS_FLASH


@dataclass
class Decode:
    """What one `frostline decode` gave."""

    motes: set  # those of this flight whose true answers were among the files
    exit: int
    rows: list
    verdicts: dict
    suspects: set

    @property
    def values(self):
        return {row["reading"]: row for row in self.rows if row["payload"]}

    @property
    def complete(self):
        return {hour for hour, verdict in self.verdicts.items() if verdict == "complete"}

    def missing(self, offers):
        values = self.values
        return [offer for offer in offers if offer.reading not in values]


def largest_blind_set(record, flight):
    """The largest set of counting motes found that cannot solve some batch.

    Each matrix gets ten searches over the ground, and two along the ids, since near ids have related shares.
    """
    counting = sorted(record.counting(flight))
    places = np.array(record.plan.places)
    by_id = np.array([(mote, 0) for mote in record.plan.motes])
    largest, searched = set(), []
    for batch in sorted(record.batches(flight)):
        if (rows := flight.rows[batch]) in searched:
            continue
        searched.append(rows)
        dice = random.Random(batch)
        starts = [(mote, False) for mote in dice.sample(counting, min(4, len(counting)))]
        starts += [(mote, True) for mote in dice.sample(record.plan.motes, 6)]
        found = [blind_set(rows, counting, places, places[mote], wanders) for mote, wanders in starts]
        found += [blind_set(rows, counting, by_id, by_id[end], False) for end in (0, -1)]
        largest = max(largest, *found, key=len)
    return largest


def shapes(record, flight):
    """Quorums of counting motes: patches round twelve of them, and then twelve strips."""
    plan = record.plan
    counting = sorted(record.counting(flight))
    centres = random.Random(flight.number).choices(counting or [0], k=12)
    patches = [plan.nearest(plan.places[centre], counting) for centre in centres]
    return [order[: plan.quorum] for order in patches + plan.strips(counting)]


class Trials:
    """The decodes of one flight. Each leaves its output and its list of files in the folder `decodes`."""

    def __init__(self, record, flight, foreign=()):
        self.record = record
        self.flight = flight
        self.foreign = foreign
        self.dice = random.Random(flight.number)
        (record.run.parent / "decodes").mkdir(exist_ok=True)
        self.folder = Path(tempfile.mkdtemp(prefix=f"{flight.number}-", dir=record.run.parent / "decodes"))

    def run(self):
        self.inspect()
        self.decode("all", self.flight.states)
        if counting := sorted(self.record.counting(self.flight)):
            self.decode_quorums(counting)
            self.decode_with_poison()

    def inspect(self):
        listing = call("inspect", "--survey", self.record.run / "survey.toml", *self.flight.files.values())
        self.flight.rows = {}
        for codeword in map(json.loads, listing.stdout.splitlines()):
            holders = self.flight.rows.setdefault(codeword["batch"], {})
            holders.setdefault(codeword["mote"], []).append(bytearray(codeword["coefficients"]))
            if codeword["state"] == "sealed":
                self.flight.sealed.add(codeword["batch"])

    def decode(self, label, motes, extra=()):
        if not motes:
            return
        out = self.folder / label
        files = [*extra, *(self.flight.files[mote] for mote in sorted(motes))]
        self.dice.shuffle(files)
        done = call("decode", "--survey", self.record.run / "survey.toml", "--out", out, *files, exits=(0, 1))
        (out / "files.txt").write_text("".join(f"{file}\n" for file in files))
        suspects = {int(row["mote"]) for row in read_table(out / "suspects.csv")}
        tables = read_table(out / "readings.csv"), dict(read_verdicts(out)), suspects
        self.flight.decodes[label] = Decode(set(motes), done.returncode, *tables)

    def decode_quorums(self, counting):
        record = self.record
        flight = self.flight
        blind = largest_blind_set(record, flight)
        spoilt = record.struck(SPOILS_FLASH | {"skew"}, until=flight.at)
        held = Counter(mote for batch in record.batches(flight) for mote in flight.rows[batch])
        patch, *others = shapes(record, flight)
        orders = {f"shape-{n}": shape for n, shape in enumerate(self.dice.sample(others, 2))}
        orders["patch"] = patch
        orders["random"] = self.dice.sample(counting, len(counting))
        orders["adversary"] = sorted(counting, key=lambda mote: mote not in blind)
        orders["longest-away"] = sorted(counting, key=self.hours_away, reverse=True)
        orders["emptiest"] = sorted(counting, key=lambda mote: (mote not in spoilt, held[mote]))
        orders["smallest"] = sorted(flight.current, key=lambda mote: flight.files[mote].stat().st_size)
        for label, order in orders.items():
            self.decode(label, order[: record.plan.quorum])
        self.decode("blind", blind)
        self.decode("forty", orders["random"][:40])
        self.decode("five", orders["random"][-5:])

    def hours_away(self, mote):
        faults = [fault for fault in self.record.faults[mote] if fault.kind != "echo"]
        return sum(max(0, min(self.flight.at, fault.until) - fault.at) for fault in faults)

    def decode_with_poison(self):
        record = self.record
        flight = self.flight
        behind = set(flight.states) - flight.current
        faulted = record.struck(SPOILS_FLASH | HOLDS_DOWN | {"skew"}, until=flight.at) & set(flight.states)
        for label, stale in (("patch", behind), ("adversary", faulted)):
            quorum = flight.decodes[label].motes
            self.decode(f"{label}-poisoned", quorum | stale, self.poison(quorum, copies=12))
        short = set(sorted(flight.current)[: record.plan.quorum - 1])
        self.decode("one-short", short | behind, self.poison(short | behind, copies=12))
        ten = sorted(flight.states, key=lambda mote: mote in behind)[:10]
        self.decode("ten-posing", ten, self.poison(ten, copies=2 * record.plan.quorum))

    def poison(self, motes, copies):
        """Copies of these motes' answers, damaged answers, noise, another survey's and earlier flights'."""
        folder = Path(tempfile.mkdtemp(prefix="junk-", dir=self.folder))
        (folder / "empty.bin").touch()
        (folder / "noise.bin").write_bytes(self.dice.randbytes(900))
        for number, mote in zip(range(copies), itertools.cycle(sorted(motes))):
            shutil.copy(self.flight.files[mote], folder / f"copy-{number}.bin")
            for form, content in enumerate(self.damaged(self.flight.files[mote])[:2] if number < 12 else ()):
                (folder / f"copy-{number}-{form}.bin").write_bytes(content)
        files = list(self.flight.files.values())
        for turn, file in enumerate(self.dice.sample(files, min(60, len(files)))):
            (folder / file.name).write_bytes(self.damaged(file)[turn % 7])
        earlier = self.record.flights[: self.flight.number]
        chosen = earlier and [earlier[0], self.dice.choice(earlier), earlier[-1]]
        old = {file for flight in chosen for file in flight.files.values()}
        return [*sorted(folder.iterdir()), *self.foreign, *sorted(old)]

    def damaged(self, file):
        whole = file.read_bytes()
        flipped = bytearray(whole)
        flipped[self.dice.randrange(len(whole))] ^= 1 << self.dice.randrange(8)
        cut = whole[: self.dice.randrange(len(whole))]
        spliced = whole[:40] + self.dice.randbytes(len(whole))
        return flipped, cut, whole[: len(whole) // 2], whole + b"\0", spliced, b"", self.dice.randbytes(999)


def each_decode(record):
    for flight in record.flights:
        for label, decode in flight.decodes.items():
            yield flight, decode, f"{flight} ({label})"
