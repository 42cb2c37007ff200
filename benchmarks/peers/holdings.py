"""What all motes hold at the end of a run, and what sets of them can give back.

There is one kind of holdings for plain copies, one for the peers' wide codewords and one for the vault.
Each is judged on the readings that it owes: a peer on all that were offered, the vault on those it sealed.
"""

import random
from collections import defaultdict
from collections.abc import Mapping
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from benchmarks.peers.codeword import unpack
from benchmarks.peers.oracle import NAME
from benchmarks.peers.peer import PLAIN_BYTES
from frostline.audit.adversary import blind_set, blind_to_vectors
from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.record import Motes, Record
from frostline.coding.basis import combine
from frostline.coding.gf256 import PRODUCTS, inverse

_PRODUCTS = np.frombuffer(b"".join(PRODUCTS), np.uint8).reshape(256, 256)


class Holdings(Protocol):
    owed: dict[str, bytes]  # payloads by reading

    def needed(self, order: Motes) -> int:
        """How many of all motes, taken in this order, give back all that is owed. One more if they do not."""

    def blind(self) -> int:
        """The most motes found, by someone who has read them all, that together miss something owed."""

    def recover(self, motes: Motes) -> dict[str, bytes]:
        """Really decode from these motes."""


def _offered(record: Record) -> dict[str, bytes]:
    return {row.reading: row.payload for row in record.ledger}


class Plain:
    def __init__(self, record: Record, answers: Mapping[int, bytes]) -> None:
        self.owed = _offered(record)
        self._readings = [bytes.fromhex(name) + payload for name, payload in self.owed.items()]
        numbers = {reading: number for number, reading in enumerate(self._readings)}
        self._held = np.zeros((record.survey.deployed, len(numbers)), np.bool_)
        for mote, answer in answers.items():
            starts = range(0, len(answer), PLAIN_BYTES)
            self._held[mote, [numbers[answer[start : start + PLAIN_BYTES]] for start in starts]] = True

    def needed(self, order: Motes) -> int:
        return int(self._held[order].argmax(axis=0).max()) + 1  # a source holds its own, so all are found

    def blind(self) -> int:
        return int((~self._held).sum(axis=0).max())

    def recover(self, motes: Motes) -> dict[str, bytes]:
        found = (self._readings[number] for number in np.flatnonzero(self._held[motes].any(axis=0)))
        return {reading[: NAME.size].hex(): reading[NAME.size :] for reading in found}


class Coded:
    """Every epoch must have had k readings."""

    def __init__(self, record: Record, answers: Mapping[int, bytes]) -> None:
        self.owed = _offered(record)
        self._positions_m, self._width = record.positions_m, record.survey.readings_per_hour
        self._epochs: dict[int, dict[int, bytes]] = defaultdict(dict)  # rows by epoch, then mote
        for mote, answer in answers.items():
            for epoch, row in unpack(answer, self._width):
                self._epochs[epoch][mote] = row

    def needed(self, order: Motes) -> int:
        return max(self._eliminate(rows, order)[0] for rows in self._epochs.values())

    def blind(self) -> int:
        """Those with no trace of one reading, or those that the checker's greedy adversary finds."""
        everyone, rng, most = np.ones(len(self._positions_m), np.bool_), random.Random(0), 0
        for rows in self._epochs.values():
            vectors = np.frombuffer(b"".join(rows.values()), np.uint8).reshape(len(rows), -1)
            vectors = vectors[:, : self._width]
            untouched = len(everyone) - int(np.count_nonzero(vectors, axis=0).min())
            blind = blind_to_vectors(np.array(list(rows)), vectors, everyone, self._positions_m, rng)
            most = max(most, untouched, int(blind.sum()))
        return most

    def recover(self, motes: Motes) -> dict[str, bytes]:
        recovered = {}
        for epoch, rows in self._epochs.items():
            for row in self._eliminate(rows, motes)[1]:
                places = row[: self._width].nonzero()[0]
                if len(places) == 1:
                    recovered[NAME.pack(epoch, places[0]).hex()] = row[self._width :].tobytes()
        return recovered

    def _eliminate(self, rows: Mapping[int, bytes], order: Motes) -> tuple[int, NDArray[np.uint8]]:
        """The motes taken up to full rank, and their reduced rows. The vault's `Basis` is too narrow."""
        reduced = np.zeros((self._width, len(next(iter(rows.values())))), np.uint8)
        pivots, rank = np.zeros(self._width, np.intp), 0
        for taken, mote in enumerate(order.tolist(), 1):
            if mote not in rows:
                continue
            row = np.frombuffer(rows[mote], np.uint8)
            if rank:
                explained = combine(row[pivots[:rank]].tobytes(), reduced[:rank].tobytes())
                row = row ^ np.frombuffer(explained, np.uint8)
            if len(places := row[: self._width].nonzero()[0]):
                multiples = _PRODUCTS.take(row, axis=1)
                scale = _PRODUCTS[inverse(int(row[places[0]]))]
                reduced[:rank] ^= multiples[scale[reduced[:rank, places[0]]]]
                reduced[rank], pivots[rank] = multiples[scale[1]], places[0]
                rank += 1
                if rank == self._width:
                    return taken, reduced
        return len(order) + 1, reduced[:rank]


class Vault:
    """Read from the run's last flight. Ranks leave out that a source also gives its own readings plainly."""

    def __init__(self, record: Record) -> None:
        self._evidence = evidence = FlightEvidence(History(record), record.flights[-1])
        self.owed = {row.reading: row.payload for row in evidence.owed}

    def needed(self, order: Motes) -> int:
        evidence, places = self._evidence, self._evidence.places(order)
        return max(
            min(evidence.batches[number].needed(places, len(order)) for number in group.batches)
            for group in evidence.groups
        )

    def blind(self) -> int:
        evidence, rng, most = self._evidence, random.Random(0), 0
        for group in evidence.groups:
            blind = np.ones(evidence.record.survey.deployed, np.bool_)
            for number in group.batches:
                blind = blind_set(evidence.batches[number], blind, evidence.record.positions_m, rng)
            most = max(most, int(blind.sum()))
        return most

    def recover(self, motes: Motes) -> dict[str, bytes]:
        decoded = self._evidence.decode("survivors", motes.tolist()).decoded
        return {found.reading: found.payload for found in decoded.readings}
