"""The pages in answer files of thin shares: gathered file by file, and then decoded one at a time."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from frostline.drone.copies import Copies
from frostline.drone.pages import Batch, PageDecoder
from frostline.drone.rebuild import MoteReport
from frostline.drone.verdicts import Failure
from frostline.formats.answer import BatchState
from frostline.formats.batch import BatchName
from frostline.formats.page_answer import HeldShare
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.survey import Survey

_Given = tuple[list[MoteReport], HeldShare]  # its mote's report for each `BatchState`


class Outcome(NamedTuple):
    """What came of one batch."""

    batch: Batch
    is_sealed: bool  # by the word of a mote whose share agrees with it
    failure: Failure | None


def state_of(sealed: int | None, number: int) -> BatchState:
    if sealed is None:
        return BatchState.OPEN
    return BatchState.SEALED if sealed >> number & 1 else BatchState.UNSEALED


class AnsweredPages:
    """`polluted` counts batches by mote. Those that it names are tried last from then on."""

    def __init__(self, survey: Survey, polluted: Counter[int]) -> None:
        self.copies = Copies(survey)
        self._survey = survey
        self._polluted = polluted
        self._pages: dict[bytes, list[_Given]] = defaultdict(list)

    def take(self, shares: list[HeldShare], reports: list[MoteReport]) -> None:
        for held in shares:
            self._pages[held.name].append((reports, held))

    def outcomes(self) -> Iterator[Outcome]:
        """A polluter caught late may be what stood in the way of an earlier page, which is tried again."""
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

    def readings_by_copies(self, failed: Iterable[BatchName]) -> Iterator[bytes]:
        """Of the pages of those batches, and of pages that only copies tell of."""
        short = {name.pack()[:PAGE_NAME_BYTES] for name in failed}
        for name in sorted(self.copies.pages):
            if name in short or name not in self._pages:
                own = [(reports[0].mote, held.share) for reports, held in self._pages.get(name, ())]
                yield from self.copies.readings(name, own, self._polluted)

    def _blame(self, outcomes: list[Outcome]) -> list[Outcome]:
        for one in outcomes:
            self._polluted.update(one.batch.polluters)
        return outcomes

    def _decode(self, name: bytes) -> tuple[list[Outcome], set[int]]:
        page = PageDecoder(self._survey, name, self._polluted)
        said: dict[tuple[int, int | None], list[list[MoteReport]]] = defaultdict(list)
        for reports, (_, raw, sealed) in self._pages[name]:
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
            outcomes.append(Outcome(batch, not batch.holders.isdisjoint(sealing), failure))
        return outcomes, page.garbled
