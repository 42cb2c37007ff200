"""Doctored records, each of which the check must catch under the right rule."""

from pathlib import Path

from drone import check_flight
from findings import Findings
from record import NEVER, Record
from sensors import check_sensors

FLIGHT = 3  # In the amnesia season, just after a patch has booted with its flash rolled back.


def other_payload(record: Record) -> None:
    offer = record.owed(record.flights[FLIGHT])[0]
    record.sent = [(at, m, "5a" * 64 if m == offer.mote else payload) for at, m, payload in record.sent]


def dropped_row(record: Record) -> None:
    del record.offers[7]


def false_seal(record: Record) -> None:
    at = record.flights[FLIGHT].at
    for offer in record.offers:
        if offer.outcome == "accepted" and at - 0.3 < offer.at < at + 0.1:
            offer.sealed = at


def forgetful_motes(record: Record) -> None:
    """A quorum of current motes hands over what it held hours earlier."""
    flight, first = record.flights[FLIGHT], record.flights[0]
    for mote in [m for m in record.counting(flight) if m in first.files][: record.quorum]:
        flight.files[mote] = first.files[mote]


def counted_too_soon(record: Record) -> None:
    """A wiped mote is called current, though it gives only what it had just after the wipe."""
    flight, first = record.flights[FLIGHT], record.flights[0]
    for fault in record.faults:
        if fault.kind == "wipe" and fault.until < first.at:
            flight.states[fault.mote], flight.files[fault.mote] = "current", first.files[fault.mote]
            fault.until = flight.at


def vanished_reading(record: Record) -> None:
    record.owed(record.flights[FLIGHT])[0].reading = "0-000000-00000000000"


def slow_seals(record: Record) -> None:
    for offer in record.offers[::30]:
        offer.sealed = NEVER


def chatter(record: Record) -> None:
    record.radio[5]["peak_frames"] = "1501"


def borrowed_clock(record: Record) -> None:
    """Readings of motes whose clocks jumped by 0.7 hours were really taken an hour before their stamps."""
    jumped = {fault.mote for fault in record.faults if fault.hours == 0.7}
    for offer in record.offers:
        offer.at -= offer.mote in jumped


def huddled_holders(record: Record) -> None:
    """Only a patch of little more than a quarter holds anything."""
    flight = record.flights[FLIGHT]
    nearest = sorted(flight.files, key=lambda mote: record.places[mote][0])[: len(record.places) // 4 + 10]
    flight.files = {mote: flight.files[mote if mote in nearest else nearest[0]] for mote in flight.files}


def erased_for_age(record: Record) -> None:
    offer = next(offer for offer in record.offers if offer.sealed < 2)
    offer.reading = "0-000000-00000000000"


def late_expiry(record: Record) -> None:
    for offer in record.offers:
        offer.expired += 3


IN_WINDOW = {erased_for_age, late_expiry}  # These need the long season.
DOCTORS = {
    other_payload: ["4 no wrong value in a decode", "3 each offer is in the ledger once"],
    dropped_row: ["3 each offer is in the ledger once"],
    false_seal: [
        "1 a sealed reading is in codewords",
        "2 a quorum decodes",
        "4 a complete hour lacks nothing sealed",
    ],
    forgetful_motes: ["2 no blind set is a quorum", "2 a quorum decodes"],
    counted_too_soon: ["8 catches up before it counts"],
    vanished_reading: ["3 an accepted reading comes back"],
    slow_seals: ["7 99% seal within 3 hours"],
    chatter: ["6 at most 1,500 frames in 60 minutes"],
    borrowed_clock: ["4 no wrong value in a decode"],
    huddled_holders: ["1 twenty mix it outside any quarter"],
    erased_for_age: ["2 what is older than the window is given too"],
    late_expiry: ["3 an unsealed reading is reported expired"],
}


def check_doctored(out: Path, number: int) -> Findings:
    doctor, rules = list(DOCTORS.items())[number]
    record, found = Record(out / ("window" if doctor in IN_WINDOW else "amnesia")), Findings()
    doctor(record)
    seen = check_sensors(record)
    if not seen.breaches.keys() >= set(rules):
        seen.add(check_flight(record, FLIGHT, []))
    for rule in rules:
        found.expect("0 a doctored record is caught", rule in seen.breaches, f"{doctor.__name__}: {rule}")
    return found
