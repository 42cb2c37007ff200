"""Learning exactly what each mote holds, while hardly any of them has to say it."""

from collections import Counter

from frostline.drone.visit_client import PAGES_MAX, Dialogue, VisitClient, VisitFailed
from frostline.formats import visit
from frostline.formats.visit import BUCKETS, DIGEST_BYTES, PAGE_BYTES, IndexEntry, IndexRequest, in_pieces


class IndexCache:
    """The slices that one flight has been told, for any number of visits at once."""

    def __init__(self) -> None:
        self._slices: dict[bytes, list[IndexEntry]] = {}  # by a digest of our own making
        self._outlines: Counter[bytes] = Counter()
        self._usual = b""
        self._learn([])

    def read_index(self, client: VisitClient) -> Dialogue[list[IndexEntry]]:
        """Greet a mote and return its catalogue. With the commonest, it need not even give its outline."""
        usual = self._usual
        yield from client.synchronise(usual and visit.root_digest(usual))
        digests = in_pieces(client.freshness.digests or usual, DIGEST_BYTES)
        if len(digests) != BUCKETS:
            raise VisitFailed
        unknown = [place for place, digest in enumerate(digests) if digest not in self._slices]
        if unknown:
            told = self._learn((yield from _entries(client, sum(1 << place for place in unknown))))
            for place in unknown:
                digests[place] = told[place]
        outline = b"".join(digests)
        self._outlines[outline] += 1
        if self._outlines[outline] > self._outlines[self._usual]:
            self._usual = outline
        return [entry for digest in digests for entry in self._slices[digest]]

    def _learn(self, entries: list[IndexEntry]) -> list[bytes]:
        """Returns the digests of their slices."""
        digests = in_pieces(visit.index_digests(entries), DIGEST_BYTES)
        for place, digest in enumerate(digests):
            self._slices[digest] = [entry for entry in entries if entry.bucket == place]
        return digests


def _entries(client: VisitClient, buckets: int) -> Dialogue[list[IndexEntry]]:
    entries: list[IndexEntry] = []
    want = IndexRequest(buckets, 0, 0)
    for _ in range(PAGES_MAX):
        page = yield from client.fetch(want)
        entries += visit.parse_index(page)
        if len(page.raw) < PAGE_BYTES or not entries:
            return entries
        want = IndexRequest(buckets, entries[-1].start_tick, entries[-1].nonce + 1)
    raise VisitFailed
