"""The drone's side: one flight's answers, decoded in many ways and held against what was sent."""

import math
import random
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
from field import has_full_rank, seeing_motes
from findings import Findings
from program import Decoded, codewords, decode
from record import DOWN, FLASH_LOST, MINUTE, Flight, Record

TICK = 20 / 3600


class FlightCheck:
    def __init__(self, record: Record, flight: Flight, foreign: list[Path]):
        self.record, self.flight, self.foreign = record, flight, foreign
        self.found, self.draw = Findings(), random.Random(flight.number)
        self.offers = {offer.reading: offer for offer in record.offers if offer.reading}
        self.sent = defaultdict(list)
        for at, mote, payload in record.sent:
            self.sent[mote, payload].append(at)
        self.owed, self.counting = record.owed(flight), record.counting(flight)
        self.current = {mote for mote, state in flight.states.items() if state == "current"}
        self.places = np.array([record.places[mote] for mote in sorted(record.places)])
        self.words = {
            batch: (np.array([mote for mote, _ in words]), np.array([row for _, row in words], np.uint8))
            for batch, words in codewords(record.survey, list(flight.files.values())).items()
        }
        self.whole = self.decoded("all answers", list(flight.states))
        self.batches = defaultdict(list)
        for offer in self.owed:
            self.batches[self.whole.values.get(offer.reading, {}).get("batch", "")].append(offer)
        unmixed = self.batches.pop("", [])
        self.expect("1 a sealed reading is in codewords", not unmixed, f"{len(unmixed)}, as {unmixed[:1]}")

    def expect(self, rule: str, holds: object, otherwise: str) -> None:
        self.found.expect(rule, holds, f"flight {self.flight.number} at {self.flight.at}: {otherwise}")

    def decoded(self, label: str, motes: list[int], extra: list[Path] | None = None) -> Decoded:
        """Decode, and hold the result to all that any decode must keep."""
        files = [self.flight.files[mote] for mote in motes] + (extra or [])
        self.draw.shuffle(files)
        got = decode(self.record.survey, files)
        wrong = [row for row in got.values.values() if not self.was_sent(row)]
        twice = len({row["reading"] for row in got.rows}) < len(got.rows)
        self.expect(
            "4 no wrong value in a decode", not wrong and not twice, f"{label}: {wrong[:2]}, {twice=}"
        )
        self.check_verdicts(label, got, len(self.current.intersection(motes)) >= self.record.quorum)
        if len(set(motes).intersection(self.counting)) >= self.record.quorum and self.owed:
            lost = [offer for offer in self.owed if offer.reading not in got.values]
            self.expect("2 a quorum decodes", not lost, f"{label}: {len(lost)} lost, as {lost[:1]}; {motes}")
        blamed = [m for m in got.suspects if not self.record.hit(m, {"corrupt"}, 0, self.flight.at)]
        self.expect("5 no sound mote gives false data", not blamed, f"{label}: {blamed}")
        return got

    def was_sent(self, row: dict) -> bool:
        mote, offer = int(row["mote"]), self.offers.get(row["reading"])
        times = self.sent.get((mote, row["payload"]))
        if not times or not offer:
            same = [o for o in self.record.offers if (o.mote, o.payload) == (mote, row["payload"])]
            return bool(times) and any(o.outcome == "unknown" for o in same)
        timely = abs(float(row["at"]) - offer.at) <= MINUTE + self.record.own_error(mote, offer.at)
        return (offer.mote, offer.payload) == (mote, row["payload"]) and timely

    def check_verdicts(self, label: str, got: Decoded, quorate: bool) -> None:
        at = self.flight.at
        complete = {hour for hour, verdict in got.verdicts.items() if verdict == "complete"}
        window = set(range(max(0, math.floor(at - 48)), math.floor(at) + 1))
        tidy = set(got.verdicts) == window and (got.status == 0) == (complete == window)
        self.expect("4 a verdict for each hour, and the exit status", tidy, f"{label}: {got.verdicts}")
        sealed = [offer for offer in self.record.offers if offer.sealed <= at]
        hidden = [o for o in sealed if math.floor(o.at) in complete and o.reading not in got.values]
        self.expect("4 a complete hour lacks nothing sealed", not hidden, f"{label}: {hidden[:2]}")
        agreed = complete == (window if quorate else set())
        self.expect("4 complete exactly with a current quorum", agreed, f"{label}: {got.verdicts}")

    def shapes(self, motes: list[int]) -> dict[str, list[int]]:
        """The motes in the order of patches around 12 points, and of strips in 12 directions."""
        orders, places = {}, self.places[motes]
        for turn in range(12):
            centre, angle = self.draw.choice(self.places), turn * math.pi / 6
            orders[f"patch at {centre}"] = np.hypot(*(places - centre).T)
            orders[f"strip facing {30 * turn}"] = places @ (math.cos(angle), math.sin(angle))
        return {name: [motes[i] for i in np.argsort(key)] for name, key in orders.items()}

    def check_holders(self) -> None:
        everyone = sorted(self.record.places)
        quarters = [set(order[: len(order) // 4]) for order in self.shapes(everyone).values()]
        for batch, offers in self.batches.items():
            holders = set(self.words[batch][0].tolist())
            self.expect("1 on 40 other motes", len(holders) > 40, f"{batch} is on {len(holders)}")
            most = max(len(holders & quarter) for quarter in quarters)
            self.expect(
                "1 no quarter holds most", 2 * most <= len(holders), f"{batch}: {most}/{len(holders)}"
            )
            owners, rows = self.words[batch]
            mixing = min((set(owners[symbol != 0].tolist()) for symbol in rows.T), key=len)
            outside = min(len(mixing - quarter) for quarter in quarters)
            self.expect("1 twenty mix it outside any quarter", outside >= 20, f"{batch}: {outside}")
            sealed = min(offer.sealed for offer in offers)
            roster = [roster for since, roster in self.record.rosters if since <= sealed][-1]
            lost = {m for m in everyone if not self.record.kept_flash(m, max(0, sealed - 1), self.flight.at)}
            possible = len(holders | lost | set(everyone).difference(self.flight.states))
            enough = 2 * possible > len(roster) and possible >= len(everyone) // 4 + 20
            self.expect("1 on most of the roster", enough, f"{batch} is on at most {possible}")

    def check_pending(self) -> None:
        at = self.flight.at
        for offer in self.offers.values():
            reached = offer.mote in self.flight.states and self.record.kept_flash(offer.mote, offer.at, at)
            if reached and at - 48 <= offer.at < at:
                row = self.whole.values.get(offer.reading)
                self.expect("3 an accepted reading comes back", row, str(offer))
                if row and offer.sealed <= at:
                    self.expect("1 a seal is durable", row["state"] == "sealed", str(offer))

    def check_before_window(self) -> None:
        """No flash fills in these seasons, so nothing may be erased, whatever its age or the clocks."""
        record, at = self.record, self.flight.at
        sound = [
            m for m in self.flight.states if record.kept_flash(m, 0, at) and not record.written_off(m, at)
        ]
        if len(sound) >= record.quorum and max(int(row["flash_bytes"]) for row in record.radio) < 200_000:
            for offer in record.offers:
                if offer.sealed <= at and offer.at < at - 48:
                    self.expect(
                        "2 what is older than the window is given too",
                        offer.reading in self.whole.values,
                        str(offer),
                    )

    def blindest(self) -> list[int]:
        """The largest set of counting motes found that cannot solve some sealed batch."""
        largest: list[int] = []
        for batch in self.batches:
            owners, rows = self.words[batch]
            mine = np.isin(owners, self.counting)
            for _ in range(6):
                seeing = seeing_motes(owners[mine], rows[mine], self.places, self.draw)
                largest = max(largest, [m for m in self.counting if m not in seeing], key=len)
        return largest

    def check_quorums(self) -> list[int]:
        size, at, faults = self.record.quorum, self.flight.at, self.record.faults_of
        blind = self.blindest()
        orders = self.shapes(self.counting)
        chosen = self.draw.sample(sorted(orders), 3)
        special = {
            "random": self.draw.sample(self.counting, len(self.counting)),
            "adversary": blind + [mote for mote in self.counting if mote not in blind],
            "longest away": sorted(
                self.counting,
                key=lambda m: -sum(max(0, min(at, f.until) - f.at) for f in faults[m] if f.kind != "echo"),
            ),
            "current and emptiest": sorted(self.current, key=lambda m: self.flight.files[m].stat().st_size),
        }
        for name, order in (orders | special).items():
            quorum = order[:size]
            full = all(has_full_rank(self.rows(batch, quorum)) for batch in self.batches)
            if len(quorum) == size and self.batches:
                self.expect("2 a quorum has full rank", full, f"{name}: {quorum}")
            if quorum and (not full or name in special or name in chosen):
                self.decoded(name, quorum)
        self.expect("2 no blind set is a quorum", len(blind) < size, str(blind))
        self.found.figures.append(
            f"flight at {at}: {len(self.flight.states)} answered, {len(self.counting)} count, "
            f"{len(self.current)} current; {len(self.owed)} owed; blind set {len(blind)} of Q = {size}"
        )
        for name, few in [("blind set", blind), ("40 motes", special["random"][:40])]:
            if few:
                self.check_few(name, few)
        return special["adversary"][:size] or list(self.flight.states)[:size]

    def rows(self, batch: str, motes: list[int]) -> np.ndarray:
        owners, rows = self.words[batch]
        return rows[np.isin(owners, motes)]

    def check_few(self, name: str, motes: list[int]) -> None:
        got = self.decoded(name, motes)
        for batch, offers in self.batches.items():
            if has_full_rank(self.rows(batch, motes)):
                back = all(offer.reading in got.values for offer in offers)
                self.expect("4 what can be solved is returned", back, f"{name}: {batch}")

    def junk(self, folder: Path) -> list[Path]:
        """Damaged copies under the motes' own names, noise, and true copies under other names."""
        for turn, file in enumerate(self.draw.sample(list(self.flight.files.values()), 60)):
            good = file.read_bytes()
            flipped = bytearray(good)
            flipped[self.draw.randrange(len(good))] ^= 1 << self.draw.randrange(8)
            spliced = good[:40] + self.draw.randbytes(len(good))
            forms = [b"", good[: len(good) // 2], good + b"\0", flipped, spliced, self.draw.randbytes(999)]
            (folder / file.name).write_bytes(forms[turn % len(forms)])
        return sorted(folder.iterdir()) + self.foreign

    def check_poison(self, quorum: list[int]) -> None:
        earlier = [f for f in self.record.flights if f.number < self.flight.number]
        old = [file for flight in earlier[:1] + earlier[1:][-1:] for file in flight.files.values()]
        spoilt = FLASH_LOST | DOWN | {"skew"}
        stale = [m for m in self.flight.states if self.record.hit(m, spoilt, 0, self.flight.at)]
        with tempfile.TemporaryDirectory() as scratch:
            junk = self.junk(Path(scratch))
            before = self.decoded("a quorum alone", quorum)
            after = self.decoded("with stale and junk", sorted({*quorum, *stale}), old + junk)
            same = all(
                after.values.get(r, {}).get("payload") == v["payload"] for r, v in before.values.items()
            )
            kept = all(after.verdicts.get(h) == v for h, v in before.verdicts.items() if v == "complete")
            self.expect("5 stale answers and junk spoil nothing", same and kept, f"{same=}, {kept=}")
            few = sorted(self.flight.states, key=lambda m: m not in self.current)[:10]
            copies = [Path(scratch) / f"copy-{number}.bin" for number in range(2 * self.record.quorum)]
            for number, copy in enumerate(copies):
                copy.write_bytes(self.flight.files[few[number % len(few)]].read_bytes())
            self.decoded("ten motes posing as a quorum", few, copies + old + junk)

    def lacking(self, mote: int, start: float, end: float, neighbours: list[int]) -> list[str]:
        """Batches sealed in that time which most current good neighbours hold, and the mote does not."""
        lacks, sound = [], self.current.intersection(neighbours)
        for batch, offers in self.batches.items():
            holders, began = self.words[batch][0].tolist(), int(batch.split("-")[0]) * TICK
            sealed = min(offer.sealed for offer in offers)
            within = start < began and sealed < end and sealed - began < 1
            if within and mote not in holders and 2 * len(sound.intersection(holders)) > len(neighbours):
                lacks.append(batch)
        return lacks

    def check_standing(self) -> None:
        record, at = self.record, self.flight.at
        good, setbacks = record.neighbours(at), DOWN | FLASH_LOST | {"skew", "partition"}
        spells = [spell for spell in record.spells() if spell[0] <= at and spell[1] > at - 50]
        for mote in self.flight.states:
            linked = all(mote in part for _, _, part, _ in spells)
            if linked and not record.hit(mote, setbacks, at - 50, at) and not record.written_off(mote, at):
                rule = (
                    "8 current again after 50 hours"
                    if record.hit(mote, setbacks, 0, at)
                    else "8 untouched is current"
                )
                self.expect(rule, mote in self.current, f"mote {mote}")
            for fault in record.faults_of[mote]:
                if fault.kind not in ("wipe", "rollback") or fault.until > at:
                    continue
                lacks = self.lacking(mote, fault.to, fault.until, good.get(mote, []))
                detail = f"mote {mote} after its {fault.kind} at {fault.at} lacks {lacks}"
                self.expect("8 catches up before it counts", not (lacks and mote in self.current), detail)
                lone = not any(record.hit(m, setbacks, fault.at - 3, at) for m in good.get(mote, []))
                if lone and at >= fault.until + 3:
                    self.expect("8 a lone mote refills in 3 hours", not lacks, detail)


def check_flight(record: Record, number: int, foreign: list[Path]) -> Findings:
    check = FlightCheck(record, record.flights[number], foreign)
    check.check_holders()
    check.check_pending()
    check.check_before_window()
    check.check_poison(check.check_quorums())
    check.check_standing()
    return check.found
