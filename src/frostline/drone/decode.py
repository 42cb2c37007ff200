"""The decoder of a simulated flight: from the motes' answer files to readings, verdicts and suspect motes.

Files are read one at a time, and their shares are sorted by page. Each page is then decoded by itself, as in
a real flight. A page consists of *batches* of readings, each with a keyed checksum. A page is *polluted* if
some mote gave a false share of it.

A reading is returned only if its source's signature is right, and it came in a batch whose checksum is right
or in its source's own answer. Its time does not matter, since its source's clock may have been wrong.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import Literal, NamedTuple

from frostline.drone.copies import Copies
from frostline.drone.pages import Batch, PageDecoder
from frostline.drone.verdicts import Failure, MoteReport, Verdict, judge_hours
from frostline.errors import Malformed
from frostline.formats.answer import Answer, BatchState, HeldShare, state_of
from frostline.formats.batch import BatchName
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.reading import (
    describe_reading,
    is_authentic,
    is_marked_in_doubt,
    source_of,
    stamp_s_of,
)
from frostline.formats.survey import HOUR_S, Survey
from frostline.garbage import seldom_collecting
from frostline.upgrade.answers import parse_any_answer


class Recovered(NamedTuple):
    """A recovered reading, whose source's signature has been verified."""

    reading: str
    mote: int
    at_s: float
    payload: bytes
    state: Literal["sealed", "pending"]
    batch: str  # empty if only its source gave it
    is_corrected: bool = False  # `at_s` is by a later visit's measurement, and not by its stamp alone
    between_s: tuple[float, float] | None = None  # its earliest and latest true time, if `at_s` is in doubt

    @property
    def is_in_doubt(self) -> bool:
        """Whether `at_s` may be wrong. Outside an archive, only the source's own mark tells."""
        return self.between_s is not None or (not self.is_corrected and is_marked_in_doubt(self.reading))

    @property
    def stamp_s(self) -> float:
        return stamp_s_of(self.reading) if self.is_corrected else self.at_s

    @property
    def dating(self) -> Literal["stamped", "corrected", "in doubt"]:
        return "in doubt" if self.is_in_doubt else "corrected" if self.is_corrected else "stamped"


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


@seldom_collecting()
def decode(survey: Survey, files: Iterable[bytes]) -> Decoded:
    decoder = _Decoder(survey)
    ignored = []
    for place, raw in enumerate(files):
        try:
            decoder.take(parse_any_answer(survey, raw))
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


class _Outcome(NamedTuple):
    """What came of one batch."""

    batch: Batch
    is_sealed: bool  # by the word of a mote whose share agrees with it
    failure: Failure | None


class _Decoder:
    """Gathers the shares of answer files, and then decodes each page."""

    def __init__(self, survey: Survey) -> None:
        self.answered: list[MoteReport] = []
        self.readings: dict[str, Recovered] = {}
        self._survey = survey
        # By page: each share, with its mote's report for each `BatchState`.
        self._pages: dict[bytes, list[tuple[list[MoteReport], HeldShare]]] = defaultdict(list)
        self._copies = Copies(survey)
        self._polluted: Counter[int] = Counter()  # batches by mote. Those motes are tried last from then on
        self._forged: Counter[int] = Counter()
        self._behind: set[int] = set()  # likewise tried last, so that they cannot spoil a quorum

    def take(self, answer: Answer) -> None:
        mote, shares, own = answer.mote, answer.shares, answer.readings  # either may be malformed
        reports = [
            MoteReport(mote, answer.flight, answer.current, state, answer.horizon_s == 0)
            for state in BatchState
        ]
        self.answered.append(reports[BatchState.OPEN])
        for raw, sealed in own:
            if source_of(raw) == mote and is_authentic(self._survey, raw):
                self._recover(raw, sealed, "")
            else:
                self._forged[mote] += 1
        for held in shares:
            self._pages[held.name].append((reports, held))
        self._copies.take(answer.copies)

    def rebuild_all(self) -> dict[BatchName, Failure]:
        """Decode every batch that can be decoded, and return what is known of each one that cannot."""
        current = {report.mote for report in self.answered if report.current}
        self._behind = {report.mote for report in self.answered} - current
        failures, held = {}, defaultdict[bytes, int](int)
        for batch, is_sealed, failure in self._outcomes():
            label = str(batch.name)
            held[batch.name.pack()[:PAGE_NAME_BYTES]] |= 1 << batch.name.number
            for raw in batch.readings:
                self._recover(raw, is_sealed, label)
            self._forged.update(batch.forgers)
            if failure:
                failures[batch.name] = failure
        for raw in self._readings_by_copies(failures, held):
            self._recover(raw, False, "")
        return failures

    def suspects(self) -> list[Suspect]:
        motes = sorted(self._polluted.keys() | self._forged.keys())
        return [Suspect(mote, self._polluted[mote], self._forged[mote]) for mote in motes]

    def _outcomes(self) -> Iterator[_Outcome]:
        """Decode every page, and yield the outcome of each batch.

        A polluted page is tried again if more suspects were caught after it, since one of them may have
        spoilt it.
        """
        polluted = {}
        for name in sorted(self._pages):
            suspects = len(self._polluted)
            outcomes, garbled = self._decode(name)
            self._polluted.update(garbled)
            if any(one.batch.is_polluted for one in outcomes):
                polluted[name] = suspects, outcomes
            else:
                yield from self._blame(outcomes)
        for name, (suspects, outcomes) in polluted.items():
            yield from self._blame(outcomes if suspects == len(self._polluted) else self._decode(name)[0])

    def _readings_by_copies(self, failed: Iterable[BatchName], held: dict[bytes, int]) -> Iterator[bytes]:
        """Yield the readings that can be decoded from the copies which motes keep of their neighbours'
        shares.

        It tries the `failed` batches, and those of which there are only copies.
        """
        short = {name.pack()[:PAGE_NAME_BYTES] for name in failed}
        for name in sorted(self._copies.pages):
            if name in short or name not in held or self._copies.have_more_than(name, held[name]):
                own = [(reports[0].mote, held.share) for reports, held in self._pages.get(name, ())]
                yield from self._copies.readings(name, own, self._polluted)

    def _blame(self, outcomes: list[_Outcome]) -> list[_Outcome]:
        for one in outcomes:
            self._polluted.update(one.batch.polluters)
        return outcomes

    def _decode(self, name: bytes) -> tuple[list[_Outcome], set[int]]:
        page = PageDecoder(self._survey, name, self._behind.union(self._polluted))
        said: dict[tuple[int, int | None], list[list[MoteReport]]] = defaultdict(list)
        # Only a mended share can be false by accident, so the others are solved before any such is added.
        for is_sure in True, False:
            if given := [one for one in self._pages[name] if one[1].is_sure == is_sure]:
                for reports, (_, raw, sealed, _) in given:
                    said[page.add(reports[0].mote, raw), sealed].append(reports)
                page.solve(at_any_cost=True)
        outcomes = []
        for number, batch in page.batches().items():
            states = [
                (state_of(sealed, number), some)
                for (held, sealed), some in said.items()
                if held >> number & 1
            ]
            sealing = (one[0].mote for state, some in states if state is BatchState.SEALED for one in some)
            failure = None
            if not batch.is_decoded:
                heard = {one[state] for state, some in states for one in some}
                current = {report.mote for report in heard if report.current}
                failure = Failure(heard, batch.is_polluted and page.has_full_rank(number, current))
            outcomes.append(_Outcome(batch, not batch.holders.isdisjoint(sealing), failure))
        return outcomes, page.garbled

    def _recover(self, raw: bytes, sealed: bool, batch: str) -> None:
        """Add a decoded reading, or update it if it is known.

        It counts as sealed if any mote says so, and gets the name of a sealed batch if it is in one.
        """
        key, mote, at_s, payload = describe_reading(raw)
        known = self.readings.get(key)
        if known is None:
            self.readings[key] = Recovered(key, mote, at_s, payload, "sealed" if sealed else "pending", batch)
        elif sealed:
            self.readings[key] = known._replace(state="sealed", batch=batch or known.batch)
        elif not known.batch:
            self.readings[key] = known._replace(batch=batch)
