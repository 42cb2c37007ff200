"""Promise 5: adding stale answers, old answers or junk changes no value and spoils no decode, and damage
stays on the mote that suffered it."""

from collections.abc import Iterator

from frostline.audit.evidence import DecodeAttempt, FlightEvidence
from frostline.audit.promises.base import Checker
from frostline.audit.record import BOOTS, DATA_LOSSES
from frostline.errors import Malformed
from frostline.formats.envelope import add_mac, strip_mac

_OLDER_FLIGHTS = 2  # the first and the latest


class StaleAnswers(Checker):
    """Decodes a sound quorum with and without stale answers and junk, and compares the two."""

    promise = "5"
    title = "Stale motes cannot poison"

    def examine(self, evidence: FlightEvidence) -> None:
        at = evidence.flight.at
        current = evidence.flight.current
        kinds = {*BOOTS, *DATA_LOSSES, "skew"}
        stale = {mote for mote in current if not current[mote] or self.history.faults_of(mote, kinds, at)}
        spread = [
            f"mote {suspect.mote}"
            for suspect in evidence.everyone.decoded.suspects
            if not self.history.faults_of(suspect.mote, ["corrupt"], evidence.drone_at)
        ]
        self.finding.breach(f"{evidence.name}: false data on a mote that was never corrupted", spread)
        if not current:
            return
        soundest = sorted(current, key=lambda mote: (not current[mote], mote in stale, evidence.rng.random()))
        del soundest[self.record.survey.quorum :]
        sound = evidence.begin_decode("the soundest motes", soundest)
        added = sorted(stale.difference(soundest))
        self.finding.count("stale_answers", len(added))
        also = (
            file for files in (self._junk(evidence, soundest[0]), self._older(evidence)) for file in files
        )
        mixed = evidence.begin_decode("with junk, old and stale answers", added + soundest, also)
        base = sound()
        self._compare(base, mixed())
        self._compare(base, evidence.everyone)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures:
            self.finding.margin = (
                f"{figures['stale_answers']:,} stale answers, {figures.get('old_answers', 0):,} old ones"
                f" and {figures['junk_files']:,} junk files added"
            )

    def _compare(self, base: DecodeAttempt, more: DecodeAttempt) -> None:
        values = {found[:4] for found in more.decoded.readings}
        changed = [found.reading for found in base.decoded.readings if found[:4] not in values]
        self.finding.breach(f"{more.label}: lost or changed by what was added", changed)
        complete = {hour.hour for hour in more.decoded.hours if hour.verdict == "complete"}
        spoilt = [
            f"hour {hour.hour}"
            for hour in base.decoded.hours
            if hour.verdict == "complete" and hour.hour not in complete
        ]
        self.finding.breach(f"{more.label}: no longer complete", spoilt)

    def _junk(self, evidence: FlightEvidence, mote: int) -> Iterator[bytes]:
        """Noise, a real answer cut, padded, flipped and repeated, and the same from another survey."""
        real = self.record.answer(evidence.flight, mote)
        rng = evidence.rng
        survey = self.record.survey
        flipped = bytearray(real)
        if flipped:
            flipped[rng.randrange(len(real))] ^= 1 << rng.randrange(8)
        files = [b"", rng.randbytes(len(real)), real[: len(real) // 2], real + b"\0", bytes(flipped), real]
        try:
            files.append(add_mac(rng.randbytes(32), b"file", strip_mac(survey.master_key, b"file", real)))
        except Malformed as error:
            self.finding.notes.append(f"{evidence.name}: the answer of mote {mote} is itself junk: {error}")
        self.finding.count("junk_files", len(files))
        yield from files

    def _older(self, evidence: FlightEvidence) -> Iterator[bytes]:
        older = [flight for flight in self.record.flights if flight.at < evidence.flight.at]
        for flight in older if len(older) <= _OLDER_FLIGHTS else (older[0], older[-1]):
            motes = evidence.rng.sample(
                list(flight.current), min(len(flight.current), self.record.survey.quorum)
            )
            self.finding.count("old_answers", len(motes))
            yield from (self.record.answer(flight, mote) for mote in motes)
