"""Learning each mote's index of codewords. Most are alike, so a digest usually stands for a bucket of it."""

from collections import Counter

from frostline.drone.visit_client import PAGES_MAX, Dialogue, VisitClient, VisitFailed
from frostline.formats import visit
from frostline.formats.visit import BUCKETS, DIGEST_BYTES, PAGE_BYTES, IndexEntry, IndexRequest, in_pieces


class IndexCache:
    """The buckets that one flight has been told, for any number of visits at once."""

    def __init__(self) -> None:
        self._buckets: dict[bytes, list[IndexEntry]] = {}  # by a digest of our own making
        self._counts: Counter[bytes] = Counter()
        self._usual = b""
        self._learn([])

    def read_index(self, client: VisitClient) -> Dialogue[list[IndexEntry]]:
        """Synchronise a mote and return its index. One with the commonest index sends no digests at all."""
        usual = self._usual
        yield from client.synchronise(usual and visit.root_digest(usual))
        digests = in_pieces(client.freshness.digests or usual, DIGEST_BYTES)
        if len(digests) != BUCKETS:
            raise VisitFailed
        unknown = [place for place, digest in enumerate(digests) if digest not in self._buckets]
        if unknown:
            told = self._learn((yield from _entries(client, sum(1 << place for place in unknown))))
            for place in unknown:
                digests[place] = told[place]
        joined = b"".join(digests)
        self._counts[joined] += 1
        if self._counts[joined] > self._counts[self._usual]:
            self._usual = joined
        return [entry for digest in digests for entry in self._buckets[digest]]

    def _learn(self, entries: list[IndexEntry]) -> list[bytes]:
        """Returns the digests of their buckets."""
        digests = in_pieces(visit.index_digests(entries), DIGEST_BYTES)
        for place, digest in enumerate(digests):
            self._buckets[digest] = [entry for entry in entries if entry.bucket == place]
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
