"""An owner's count of the votes for one page under one roster, and the test of its seal.

It lives in RAM, and ends with the owner's boot or roster. Another owner begins with an empty one.
journal/page-round.md has the proof, and model/pages.pml checks it.
"""

from frostline.formats.marks import CHUNK_BYTES, DOUBLED, HERE, HOLDS, PROMPT, SURE, count
from frostline.mote.pages.marks import Marks
from frostline.mote.seal_bound import backed_needed


class Tally:
    """It reads the owner's `marks`, from which no frame is ever taken, so that every `HERE` meets there.

    `members` has a bit for each place, as in a roster. `quorum` and `holders` are the survey's.
    """

    def __init__(self, marks: Marks, members: bytes, in_service: int, quorum: int, holders: int) -> None:
        self._marks = marks
        self._members = members
        self._in_service = in_service
        self._quorum = quorum
        self._holders = holders
        self._roster = sum(count(self._members_in(at)) for at in range(-(-len(members) // CHUNK_BYTES)))

    def absent(self) -> int:
        """The members that cannot vote, as far as this wave has shown."""
        return self._roster - self._count(self._marks.known)[0]

    def is_sealed(self, blind_max: int, spare_holders: int) -> bool:
        """`blind_max` and `spare_holders` are those of the page's own coding (thin_bound.py)."""
        having = self._marks.having
        voters, strangers = self._count(having[HOLDS])
        in_doubt = voters - self._count(having[SURE])[0]
        needed = backed_needed(
            self._in_service,
            self._roster,
            self._quorum,
            blind_max,
            self._holders,
            spare_holders,
            strangers,
            in_doubt,
        )
        return voters >= needed and self.has_enough_in_order()

    def has_enough_in_order(self) -> bool:
        """Whether every quorum has a prompt voter, by which a verdict knows of the page."""
        return self._roster - self._count(self._marks.having[PROMPT])[0] < self._quorum

    def begin_wave(self) -> bool:
        """The owner floods again. Returns whether this wave asks for prompt votes, in place of the last's.

        Votes are kept. A doubled place loses its own, and counts again if it is heard once and votes anew.
        """
        marks = self._marks
        is_called_anew = not self.has_enough_in_order()
        for chunk, doubled in enumerate(marks.having[DOUBLED]):
            for mark in HOLDS, SURE, PROMPT:
                marks.having[mark][chunk] &= ~doubled
            if is_called_anew:
                marks.having[PROMPT][chunk] = 0
            marks.having[HERE][chunk] = marks.having[DOUBLED][chunk] = 0
        return is_called_anew

    def _count(self, chunks: list[int]) -> tuple[int, int]:
        """The members in a set and the others, without the doubled."""
        members = others = 0
        for chunk, places in enumerate(chunks):
            single = places & ~self._marks.having[DOUBLED][chunk]
            listed = self._members_in(chunk)
            members += count(single & listed)
            others += count(single & ~listed)
        return members, others

    def _members_in(self, chunk: int) -> int:
        return int.from_bytes(self._members[chunk * CHUNK_BYTES : (chunk + 1) * CHUNK_BYTES], "little")
