"""Learning exactly what each mote holds, while hardly any of them has to say it."""

from collections import Counter

from frostline.drone.talk import MOST_PAGES, Dialogue, Lost, Talk
from frostline.formats import visit
from frostline.formats.visit import BUCKETS, DIGEST_BYTES, PAGE_BYTES, IndexEntry, IndexRequest, in_pieces


class Catalogues:
    """The slices that one flight has been told, for any number of visits at once."""

    def __init__(self) -> None:
        self._slices: dict[bytes, list[IndexEntry]] = {}  # by a digest of our own making
        self._outlines: Counter[bytes] = Counter()
        self._usual = b""
        self._learn([])

    def greet(self, talk: Talk) -> Dialogue[list[IndexEntry]]:
        """Greet a mote and return its catalogue. With the commonest, it need not even give its outline."""
        usual = self._usual
        yield from talk.greet(usual and visit.root_digest(usual))
        digests = in_pieces(talk.standing.digests or usual, DIGEST_BYTES)
        if len(digests) != BUCKETS:
            raise Lost
        unknown = [place for place, digest in enumerate(digests) if digest not in self._slices]
        if unknown:
            told = self._learn((yield from _lines(talk, sum(1 << place for place in unknown))))
            for place in unknown:
                digests[place] = told[place]
        outline = b"".join(digests)
        self._outlines[outline] += 1
        if self._outlines[outline] > self._outlines[self._usual]:
            self._usual = outline
        return [line for digest in digests for line in self._slices[digest]]

    def _learn(self, lines: list[IndexEntry]) -> list[bytes]:
        """Returns the digests of their slices."""
        digests = in_pieces(visit.index_digests(lines), DIGEST_BYTES)
        for place, digest in enumerate(digests):
            self._slices[digest] = [line for line in lines if line.bucket == place]
        return digests


def _lines(talk: Talk, buckets: int) -> Dialogue[list[IndexEntry]]:
    lines: list[IndexEntry] = []
    want = IndexRequest(buckets, 0, 0)
    for _ in range(MOST_PAGES):
        page = yield from talk.fetch(want)
        lines += visit.parse_index(page)
        if len(page.raw) < PAGE_BYTES or not lines:
            return lines
        want = IndexRequest(buckets, lines[-1].start_tick, lines[-1].nonce + 1)
    raise Lost
