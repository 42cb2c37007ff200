"""Learning exactly what each mote holds, while hardly any of them has to say it."""

from collections import Counter

from frostline.drone.talk import MOST_PAGES, Dialogue, Lost, Talk
from frostline.formats import visit
from frostline.formats.visit import DIGEST_BYTES, PAGE_BYTES, SLICES, Line, WantLines, in_pieces


class Catalogues:
    """The slices that one flight has been told, for any number of visits at once."""

    def __init__(self) -> None:
        self._slices: dict[bytes, list[Line]] = {}  # by a digest of our own making
        self._outlines: Counter[bytes] = Counter()
        self._usual = b""
        self._learn([])

    def greet(self, talk: Talk) -> Dialogue[list[Line]]:
        """Greet a mote and return its catalogue. With the commonest, it need not even give its outline."""
        usual = self._usual
        yield from talk.greet(usual and visit.outline_digest(usual))
        digests = in_pieces(talk.standing.outline or usual, DIGEST_BYTES)
        if len(digests) != SLICES:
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

    def _learn(self, lines: list[Line]) -> list[bytes]:
        """Returns the digests of their slices."""
        digests = in_pieces(visit.outline_of(lines), DIGEST_BYTES)
        for place, digest in enumerate(digests):
            self._slices[digest] = [line for line in lines if line.slice == place]
        return digests


def _lines(talk: Talk, slices: int) -> Dialogue[list[Line]]:
    lines: list[Line] = []
    want = WantLines(slices, 0, 0)
    for _ in range(MOST_PAGES):
        page = yield from talk.fetch(want)
        lines += visit.parse_lines(page)
        if len(page.raw) < PAGE_BYTES or not lines:
            return lines
        want = WantLines(slices, lines[-1].start_tick, lines[-1].nonce + 1)
    raise Lost
