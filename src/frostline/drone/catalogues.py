"""Learning exactly what each mote holds, while hardly any of them has to say it."""

from collections import Counter

from frostline.drone.talk import Lost, Talk
from frostline.formats import visit
from frostline.formats.visit import DIGEST_BYTES, SLICES, Line, Lines, WantLines


class Catalogues:
    def __init__(self) -> None:
        self._slices: dict[bytes, list[Line]] = {visit.slice_digest([]): []}  # by a digest of our own making
        self._outlines: Counter[bytes] = Counter()
        self._usual = b""

    @property
    def expected(self) -> bytes:
        """For a hail: a mote with the commonest catalogue so far need not even give its outline."""
        return self._usual and visit.outline_digest(self._usual)

    def of(self, talk: Talk) -> list[Line]:
        """The catalogue of a mote that was just hailed with `expected`."""
        digests = visit.in_pieces(talk.outline or self._usual, DIGEST_BYTES)
        if len(digests) != SLICES:
            raise Lost
        unknown = [place for place, digest in enumerate(digests) if digest not in self._slices]
        if unknown:
            told = talk.ask(WantLines(sum(1 << place for place in unknown)), Lines)
            slices = visit.in_slices(visit.parse_lines(told))
            for place in unknown:
                digests[place] = visit.slice_digest(slices[place])
                self._slices[digests[place]] = slices[place]
        outline = b"".join(digests)
        self._outlines[outline] += 1
        if self._outlines[outline] > self._outlines[self._usual]:
            self._usual = outline
        return [line for digest in digests for line in self._slices[digest]]
