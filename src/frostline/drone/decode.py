"""The decoder: answer files in; readings, a verdict for each hour and suspect motes out.

Files are read one at a time and their codewords sorted into sets by shape. Each batch is then rebuilt by
itself. A reading is returned only if its source's tag verifies, and it came in a batch whose digest
verifies or in its source's own answer. Its stamp does not matter: its source's clock may have been wrong.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Iterable
from operator import attrgetter
from typing import Literal, NamedTuple

from frostline.drone.decode_pages import AnsweredPages
from frostline.drone.rebuild import Candidate, CodewordSet, MoteReport, rebuild
from frostline.drone.verdicts import Failure, Verdict, judge_hours
from frostline.errors import Malformed
from frostline.formats.answer import AnswerFile, BatchState, CodewordShape, SourceReading, parse_answer_file
from frostline.formats.batch import BatchName
from frostline.formats.page_answer import PageAnswer, is_page_answer, parse_page_answer
from frostline.formats.reading import (
    describe_reading,
    is_authentic,
    is_marked_in_doubt,
    source_of,
    stamp_s_of,
)
from frostline.formats.survey import HOUR_S, Survey


class Recovered(NamedTuple):
    """A reading that has verified."""

    reading: str
    mote: int
    at_s: float
    payload: bytes
    state: Literal["sealed", "pending"]
    batch: str  # empty if only its source gave it
    is_corrected: bool = False  # `at_s` is by a later visit (corrections.py), and not by its stamp alone
    is_doubted: bool = False  # by the drone, though its source did not mark it

    @property
    def is_in_doubt(self) -> bool:
        """Whether its time may be wrong by any amount, since its source may have lost its setting."""
        return not self.is_corrected and (self.is_doubted or is_marked_in_doubt(self.reading))

    @property
    def stamp_s(self) -> float:
        return stamp_s_of(self.reading) if self.is_corrected else self.at_s

    @property
    def dating(self) -> Literal["stamped", "corrected", "in doubt"]:
        return "corrected" if self.is_corrected else "in doubt" if self.is_in_doubt else "stamped"


class HourSummary(NamedTuple):
    """The verdict on one survey hour, with its counts of readings."""

    hour: int
    verdict: Verdict
    readings: int  # stamped in this hour, the pending among them
    pending: int


class Suspect(NamedTuple):
    """A mote that gave something false. It may only have stored what a captured neighbour sent it."""

    mote: int
    polluted_batches: int
    forged_readings: int


class Ignored(NamedTuple):
    """A file that is no answer of this survey."""

    place: int  # among the files given, from 0
    reason: str


class Decoded(NamedTuple):
    """All that one decode found."""

    readings: list[Recovered]
    hours: list[HourSummary]  # empty if no file was an answer
    suspects: list[Suspect]
    ignored: list[Ignored]

    @property
    def complete(self) -> bool:
        return bool(self.hours) and all(hour.verdict == "complete" for hour in self.hours)


def decode(survey: Survey, files: Iterable[bytes]) -> Decoded:
    decoder = _Decoder(survey)
    ignored = []
    for place, raw in enumerate(files):
        try:
            if is_page_answer(raw):
                decoder.take_pages(parse_page_answer(survey, raw))
            else:
                decoder.take(parse_answer_file(survey, raw))
        except Malformed as error:
            ignored.append(Ignored(place, str(error)))
    verdicts = judge_hours(survey, decoder.answered, decoder.rebuild_all())
    # As in the archive. Stable sorts on plain keys are quicker than one on tuples.
    readings = sorted(decoder.readings.values(), key=attrgetter("reading"))
    readings.sort(key=lambda one: len(one.reading))
    readings.sort(key=attrgetter("mote"))
    readings.sort(key=attrgetter("at_s"))
    counts = Counter([reading.at_s // HOUR_S for reading in readings])
    pending = Counter([reading.at_s // HOUR_S for reading in readings if reading.state == "pending"])
    hours = [HourSummary(hour, verdict, counts[hour], pending[hour]) for hour, verdict in verdicts.items()]
    return Decoded(readings, hours, decoder.suspects(), ignored)


class _Decoder:
    """Gathers the codewords of answer files, and then rebuilds each batch."""

    def __init__(self, survey: Survey) -> None:
        self.answered: list[MoteReport] = []
        self.readings: dict[str, Recovered] = {}
        self._survey = survey
        self._sets: dict[bytes, CodewordSet] = {}
        self._polluted: Counter[int] = Counter()
        self._forged: Counter[int] = Counter()
        self._pages = AnsweredPages(survey, self._polluted)
        # The same answers always decode alike, yet no mote can foresee the search.
        self._rng = random.Random(survey.master_key)

    def take(self, file: AnswerFile) -> None:
        reports = self._note(file.body.mote, file, file.body.readings())
        for shape, state, row in file.body.codewords():
            one = self._sets.get(shape)
            if one is None:
                one = self._sets[shape] = CodewordSet(CodewordShape.unpack(shape))
            one.rows.append(row)
            one.reports.append(reports[state])

    def take_pages(self, answer: PageAnswer) -> None:
        shares, readings = answer.shares, answer.readings  # either may be malformed
        self._pages.take(shares, self._note(answer.mote, answer, readings))
        self._pages.copies.take(answer.copies)

    def _note(self, mote: int, file: AnswerFile | PageAnswer, own: list[SourceReading]) -> list[MoteReport]:
        """Take a mote's own readings, and return its report for each `BatchState`."""
        reports = [
            MoteReport(mote, file.flight, file.current, state, file.horizon_s == 0) for state in BatchState
        ]
        self.answered.append(reports[BatchState.OPEN])
        for raw, sealed in own:
            if source_of(raw) == mote and is_authentic(self._survey, raw):
                self._recover(raw, sealed, "")
            else:
                self._forged[mote] += 1
        return reports

    def rebuild_all(self) -> dict[BatchName, Failure]:
        """Recover what can be, and return what was said of each batch that cannot."""
        batches: dict[BatchName, list[CodewordSet]] = defaultdict(list)
        for one in self._sets.values():
            batches[one.shape.name].append(one)
        failed = [name for name in sorted(batches) if not self._rebuild(name, batches[name])]
        if self._polluted:  # a polluter caught late may be what stood in the way of an earlier batch
            failed = [name for name in failed if not self._rebuild(name, batches[name])]
        failures = {name: _failure_of(batches[name]) for name in failed}
        for batch, is_sealed, failure in self._pages.outcomes():
            label = str(batch.name)
            for raw in batch.readings:
                self._recover(raw, is_sealed, label)
            self._forged.update(batch.forgers)
            if failure:
                failures[batch.name] = failure
        for raw in self._pages.readings_by_copies(failures):
            self._recover(raw, False, "")
        return failures

    def suspects(self) -> list[Suspect]:
        motes = sorted(self._polluted.keys() | self._forged.keys())
        return [Suspect(mote, self._polluted[mote], self._forged[mote]) for mote in motes]

    def _rebuild(self, name: BatchName, sets: list[CodewordSet]) -> bool:
        rebuilt = rebuild(self._survey, sets, self._polluted, self._rng)
        self._polluted.update(rebuilt.polluters)
        sealed = BatchState.SEALED
        for candidate in rebuilt.candidates:
            witnesses = (report.mote for one in sets for report in one.reports if report.state is sealed)
            self._recover_candidate(str(name), candidate, not candidate.holders.isdisjoint(witnesses))
        return rebuilt.decoded

    def _recover_candidate(self, batch: str, candidate: Candidate, sealed: bool) -> None:
        for raw in candidate.readings:
            if raw:
                self._recover(raw, sealed, batch)
            elif len(candidate.holders) == 1:  # any more, and the forger cannot be told from those it fooled
                self._forged.update(candidate.holders)

    def _recover(self, raw: bytes, sealed: bool, batch: str) -> None:
        """Keep a reading once: sealed if anyone says so, and with a sealed batch's name if it has one."""
        key, mote, at_s, payload = describe_reading(raw)
        known = self.readings.get(key)
        if known is None:
            self.readings[key] = Recovered(key, mote, at_s, payload, "sealed" if sealed else "pending", batch)
        elif sealed:
            self.readings[key] = known._replace(state="sealed", batch=batch or known.batch)
        elif not known.batch:
            self.readings[key] = known._replace(batch=batch)


def _failure_of(sets: list[CodewordSet]) -> Failure:
    reports = {report for one in sets for report in one.reports}
    return Failure(reports, is_polluted=any(one.is_of_full_rank() for one in sets))
