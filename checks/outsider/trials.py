"""Decodes of each flight from awkward choices of its answers, added to the record."""

import json
import random

from field import Field
from program import call, read_table
from record import SPOILS_FLASH, Decode


def largest_blind_set(record, flight, batch):
    field, counting = Field(record.survey["field_polynomial"]), sorted(record.counting(flight))
    centres = random.Random(batch).sample(counting, min(4, len(counting)))
    found = [field.blind_set(flight.rows[batch], record.nearest(centre, counting)) for centre in centres]
    return max(found, key=len, default=set())


def answer_files(run, flight, motes):
    return [run / "flights" / str(flight.number) / f"{mote}.bin" for mote in sorted(motes)]


def decode(run, flight, label, motes, extra=()):
    out = run.parent / "decodes" / f"{flight.number}-{label}"
    files = [*extra, *answer_files(run, flight, motes)]
    done = call("decode", "--survey", run / "survey.toml", "--out", out, *files, exits=(0, 1))
    (out / "files.txt").write_text("".join(f"{file}\n" for file in files))
    verdicts = {int(row["hour"]): row["verdict"] for row in read_table(out / "hours.csv")}
    flight.decodes.append(
        Decode(label, set(motes), read_table(out / "readings.csv"), verdicts, done.returncode)
    )


def inspect(run, record, flight):
    listing = call("inspect", "--survey", run / "survey.toml", *answer_files(run, flight, flight.states))
    for codeword in map(json.loads, listing.stdout.splitlines()):
        holders = flight.rows.setdefault(codeword["batch"], {})
        holders.setdefault(codeword["mote"], []).append(codeword["coefficients"])
        if codeword["state"] == "sealed":
            flight.sealed.add(codeword["batch"])
    owed = {offer.reading: offer for offer in record.owed(flight.at)}
    for row in flight.decodes[0].readings:
        if row["reading"] in owed and row["batch"] in flight.sealed:
            flight.batches.setdefault(row["batch"], []).append(owed[row["reading"]])


def poison(run, record, flight, motes, dice):
    """Files that are no answers, damaged and repeated answers, and those of an earlier flight."""
    folder = run.parent / "junk" / f"{flight.number}-{dice.getrandbits(32):x}"
    folder.mkdir(parents=True)
    contents = [b"", dice.randbytes(900)]
    for file in answer_files(run, flight, motes)[:12]:
        whole = file.read_bytes()
        flipped = bytearray(whole)
        flipped[dice.randrange(len(whole))] ^= 1 << dice.randrange(8)
        contents += [whole, flipped, whole[: dice.randrange(len(whole))]]
    for number, content in enumerate(contents):
        (folder / f"{number}.bin").write_bytes(content)
    earlier = dice.choice(record.flights[: flight.number] or [None])
    return sorted(folder.iterdir()) + (answer_files(run, earlier, earlier.states) if earlier else [])


def try_flight(run, record, flight):
    dice, quorum = random.Random(flight.number), record.quorum
    decode(run, flight, "all", flight.states)
    inspect(run, record, flight)
    counting, current = sorted(record.counting(flight)), sorted(record.current(flight))
    behind = set(flight.states) - set(current)
    if not counting:
        return
    corner = record.nearest(dice.choice(counting), counting)[:quorum]
    decode(run, flight, "patch", corner)
    decode(run, flight, "poisoned", {*corner, *behind}, poison(run, record, flight, corner, dice))
    spoiled = record.hit(SPOILS_FLASH | {"skew"}, until=flight.at)
    held = {mote: sum(mote in flight.rows[batch] for batch in flight.batches) for mote in counting}
    decode(run, flight, "emptiest", sorted(counting, key=lambda m: (m not in spoiled, held[m]))[:quorum])
    blind = max(
        (largest_blind_set(record, flight, batch) for batch in flight.batches), key=len, default=set()
    )
    decode(run, flight, "blind", sorted(counting, key=lambda mote: mote not in blind)[:quorum])
    decode(run, flight, "handful", dice.sample(counting, min(5, len(counting))))
    if short := current[: quorum - 1]:
        decode(run, flight, "one-short", {*short, *behind}, poison(run, record, flight, short, dice))
