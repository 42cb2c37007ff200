"""The sensors' side: the ledger against the traffic that was sent, the deadlines and the budgets."""

import math
import tomllib
from collections import Counter, defaultdict
from statistics import fmean, median

from field import POLYNOMIAL
from findings import Findings
from record import DOWN, MINUTE, NEVER, Offer, Record

SLACK = 3 * MINUTE  # On real processes an offer or a fault may come a little after its time.


def check_stage(record: Record, found: Findings) -> None:
    rule = "0 the season was played as written"
    survey = tomllib.loads(record.survey.read_text())
    found.expect(
        rule, (survey["field_polynomial"], survey["quorum"]) == (POLYNOMIAL, record.quorum), "survey"
    )
    for planned in record.scenario.get("fault", []):
        at, kind = planned["at"], planned["kind"]
        for mote in planned["motes"]:
            struck = any(f.kind == kind and abs(f.at - at) < SLACK for f in record.faults_of[mote])
            dead = record.hit(mote, {"destroy", "drained"}, at, at + SLACK)
            found.expect(rule, struck or dead, f"no {kind} of mote {mote} at {at}")
    found.expect(rule, len(record.flights) == len(record.scenario["flight"]), "a flight is missing")
    for flight in record.flights:
        for mote in record.places:
            if mote in flight.states:
                down = any(f.kind in DOWN and f.at < flight.at < f.until for f in record.faults_of[mote])
                found.expect(rule, not down, f"mote {mote} answered at {flight.at} while down")
            else:
                down = record.hit(mote, DOWN, flight.at, flight.at + MINUTE)
                found.expect(rule, down, f"mote {mote} was up at {flight.at} and did not answer")


def check_ledger(record: Record, found: Findings) -> None:
    sent, logged = defaultdict(list), defaultdict(list)
    for at, mote, payload in record.sent:
        sent[mote, payload].append(at)
    for offer in record.offers:
        logged[offer.mote, offer.payload].append(offer.at)
    for key in sent.keys() | logged.keys():
        ours, theirs = sorted(sent[key]), sorted(logged[key])
        same = len(ours) == len(theirs) and all(abs(a - b) < SLACK for a, b in zip(ours, theirs, strict=True))
        found.expect(
            "3 each offer is in the ledger once", same, f"mote {key[0]}: sent {ours}, logged {theirs}"
        )
    ids = Counter(offer.reading for offer in record.offers)
    for offer in record.offers:
        if offer.outcome == "accepted":
            found.expect("3 an id is used once", offer.reading and ids[offer.reading] == 1, str(offer))
            check_fate(record, offer, found)
        else:
            down = record.hit(offer.mote, DOWN, offer.at - SLACK, offer.at + SLACK)
            found.expect("3 only a mote that is down refuses or is mute", down, str(offer))
    outcomes = Counter(offer.outcome for offer in record.offers)
    outcomes["sealed"] = sum(offer.sealed < NEVER for offer in record.offers)
    outcomes["expired"] = sum(offer.expired < NEVER for offer in record.offers)
    found.figures.append(f"{len(record.sent)} offers: {dict(outcomes)}")


def check_fate(record: Record, offer: Offer, found: Findings) -> None:
    sound = offer.sealed >= offer.at and NEVER in (offer.sealed, offer.expired)
    found.expect("3 one fate, never early", sound and offer.expired >= offer.at + 48 - MINUTE, str(offer))
    due = offer.at + 48 + 3
    for fault in record.faults_of[offer.mote]:  # late by as long as it was down, or its clock was set back
        if fault.until >= offer.at and fault.at < due:
            due += fault.until - max(fault.at, offer.at) if fault.kind in DOWN else max(-fault.hours, 0)
    up = not record.hit(offer.mote, DOWN, due - 3, due)
    if due < record.hours and offer.sealed > due and up and record.kept_flash(offer.mote, offer.at, due):
        found.expect("3 an unsealed reading is reported expired", offer.expired <= due, str(offer))


def check_sealing(record: Record, found: Findings) -> None:
    spells = record.spells()

    def clear(mote: int, start: float, end: float, limit: float) -> bool:
        during = [spell for spell in spells if spell[0] <= end and spell[1] > start]
        return end <= record.hours and all(mote in part and silent <= limit for *_, part, silent in during)

    for name, deadline, limit in [
        ("90 minutes", 1.5, record.quorum / 6),
        ("3 hours", 3, record.quorum * 2 / 3),
    ]:
        tier = [
            o
            for o in record.offers
            if clear(o.mote, o.at, o.at + deadline, limit)
            and record.kept_flash(o.mote, o.at, o.at + deadline)
        ]
        waits = [o.sealed - o.at for o in tier] or [NEVER]
        late = [(o.mote, round(o.at, 2), round(o.sealed, 2)) for o in tier if o.sealed - o.at > deadline]
        summary = f"{len(late)} of {len(tier)} late; median {median(waits):.2f} h, longest {max(waits):.2f} h"
        found.figures.append(f"within {name}: {summary}")
        if tier:
            detail = f"{summary}; (mote, offered, sealed): {late[:12]}"
            found.expect(f"7 99% seal within {name}", len(late) <= len(tier) / 100, detail)
    limit, waits = record.quorum * 2 / 3, []
    for offer in record.offers:
        if offer.outcome != "accepted" or clear(offer.mote, offer.at, offer.at + 3, limit):
            continue
        for start in (spell[0] for spell in spells if offer.at < spell[0] < offer.sealed):
            due = start + max(6, 2 * (start - offer.at))
            kept = record.kept_flash(offer.mote, offer.at, due)
            if due < offer.at + 48 and kept and clear(offer.mote, start, due, limit):
                found.expect("7 a backlog seals", offer.sealed <= due, f"due {due:.2f}: {offer}")
                waits.append(offer.sealed - start)
                break
    found.figures.append(
        f"backlog: {len(waits)}, the last {max(waits, default=0):.2f} h after the way cleared"
    )
    between = sum(end - start for start, end, _, silent in spells if record.quorum / 6 < silent <= limit)
    most = max(spell[3] for spell in spells)
    found.figures.append(
        f"silent: at most {most}; between Q/6 and 2Q/3 for {between:.1f} h; Q = {record.quorum}"
    )


def check_budgets(record: Record, found: Findings) -> None:
    energy = defaultdict(list)
    for row in record.radio:
        frames = max(int(row["tx_frames"]), int(row["peak_frames"]))
        found.expect("6 at most 1,500 frames in 60 minutes", frames <= 1500, str(row))
        found.expect("6 frames of at most 116 bytes", int(row["tx_bytes"]) <= 116 * frames, str(row))
        found.expect("6 at most 262,144 bytes of flash", int(row["flash_bytes"]) <= 262_144, str(row))
        energy[row["mote"]].append(float(row["energy_mj"]))
    for chip in record.run.glob("flash/*.bin"):
        found.expect("6 at most 262,144 bytes of flash", chip.stat().st_size <= 262_144, chip.name)
    found.expect("0 the season was played as written", len(energy) == len(record.places), "unmetered motes")
    busiest = fmean(sorted(map(fmean, energy.values()))[-math.ceil(len(energy) / 100) :])
    frames, flash = (max(int(row[key]) for row in record.radio) for key in ("peak_frames", "flash_bytes"))
    found.figures.append(f"most frames {frames}, most flash {flash}, busiest 1% {busiest:.0f} mJ an hour")


def check_sensors(record: Record) -> Findings:
    found = Findings()
    for check in (check_stage, check_ledger, check_sealing, check_budgets):
        check(record, found)
    return found
