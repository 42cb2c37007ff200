"""What copies of shares add to a page that its holders' own shares do not decode.

One captured mote could pose as many by its copies. So they give only readings, which have their own MACs,
and never a batch that counts as rebuilt, a verdict or a suspect.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator

from frostline.drone.pages import PageDecoder
from frostline.formats import page_log
from frostline.formats.malformed import Malformed
from frostline.formats.share import parse_share
from frostline.formats.survey import Survey


def batches_in(share: bytes) -> int:
    """As a bitmap. A share may lie in several records, of which damage can leave a mote only some."""
    try:
        return sum(1 << number for number, width in enumerate(parse_share(share).widths) if width)
    except Malformed:
        return 0


class Copies:
    def __init__(self, survey: Survey) -> None:
        self.pages: dict[bytes, set[tuple[int, bytes]]] = defaultdict(set)  # owners, and their shares
        self._survey = survey

    def take(self, records: Iterable[bytes]) -> None:
        for mote, record in map(page_log.parse_copy, filter(page_log.is_copy, records)):
            if mote < self._survey.motes:
                self.pages[page_log.name_in(record)].add((mote, record[page_log.NAMED_BYTES :]))

    def have_more_than(self, page: bytes, batches: int) -> bool:
        return any(batches_in(share) & ~batches for _, share in self.pages[page])

    def readings(
        self,
        page: bytes,
        own: Iterable[tuple[int, bytes]],
        suspects: Container[int],
        at_any_cost: bool = True,
    ) -> Iterator[bytes]:
        """`own` are the shares that motes gave of themselves."""
        decoder = PageDecoder(self._survey, page, suspects)
        for mote, share in (*own, *sorted(self.pages[page])):
            decoder.add(mote, share)
        decoder.solve(at_any_cost)
        for batch in decoder.batches().values():
            yield from batch.readings
