"""An owner's count of the votes for one page under one roster, and the test of its seal.

It lives in RAM, and ends with the owner's boot or roster.
journal/page-round.md has the proof, and model/pages.pml checks it.
"""

from collections.abc import Iterator

from frostline.formats.marks import CHUNK_BYTES, DOUBLED, HERE, HOLDS, SURE, count, ids_in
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
        self.able = 0  # the motes that can vote, by the sums. No seal rests on it
        self.members = sum([count(self._members_in(at)) for at in range(-(-len(members) // CHUNK_BYTES))])

    def ids(self) -> int:
        """Every member has a lower one."""
        members = self._members.rstrip(b"\0")
        return 8 * (len(members) - 1) + len(bin(members[-1])) - 2 if members else 0

    def motes(self, with_absent: bool) -> Iterator[int]:
        """The ids of all that were heard of, and perhaps of the other members, in order."""
        known = self._marks.known
        for chunk in range(max(len(known), -(-len(self._members) // CHUNK_BYTES))):
            heard = known[chunk] if chunk < len(known) else 0
            yield from ids_in(chunk, heard | self._members_in(chunk) if with_absent else heard)

    def present(self) -> int:
        """The motes that can vote, as far as this wave has shown."""
        return sum(self._present())

    def absent(self) -> int:
        """The members that are not among those."""
        return self.members - self._present()[0]

    def _present(self) -> tuple[int, int]:
        """Members and others. A `HERE` that was lost with a relay is not said again, but the sums are."""
        members, others = self._count(HERE)
        doubled = sum([count(places) for places in self._marks.having[DOUBLED]])
        return min(max(members, self.able - others - 2 * doubled), self.members), others

    def heard(self) -> int:
        """The members whose own marks have come."""
        return self._count(HERE)[0]

    def voters(self) -> int:
        return self._count(HOLDS)[0]

    def holders(self) -> int:
        """The voters, and the motes off the roster that have stored the page too."""
        return sum(self._count(HOLDS))

    def twins(self) -> list[int]:
        """The doubled ids that a device still claims."""
        doubled, here = self._marks.having[DOUBLED], self._marks.having[HERE]
        return [one for at in range(len(here)) for one in ids_in(at, doubled[at] & here[at])]

    def needed(self, blind_max: int, spare_holders: int) -> int:
        """So many voters seal it. The two bounds are those of the page's own coding (thin_bound.py)."""
        voters, strangers = self._count(HOLDS)
        return self._needed(blind_max, spare_holders, strangers, voters - self._count(SURE)[0])

    def is_sealed(self, blind_max: int, spare_holders: int) -> bool:
        return self.voters() >= self.needed(blind_max, spare_holders)

    def could_seal(self, blind_max: int, spare_holders: int, in_doubt: int) -> bool:
        """If all that are present voted, of whom so many doubt their rosters."""
        members, strangers = self._present()
        return members >= self._needed(blind_max, spare_holders, strangers, in_doubt)

    def _needed(self, blind_max: int, spare: int, strangers: int, in_doubt: int) -> int:
        return backed_needed(
            self._in_service, self.members, self._quorum, blind_max, self._holders, spare, strangers, in_doubt
        )

    def begin_wave(self) -> None:
        """Votes are kept, but a doubled place counts again only if it is heard once and votes anew."""
        having = self._marks.having
        for chunk, doubled in enumerate(having[DOUBLED]):
            having[HOLDS][chunk] &= ~doubled
            having[SURE][chunk] &= ~doubled
            having[HERE][chunk] = having[DOUBLED][chunk] = 0

    def _count(self, mark: int) -> tuple[int, int]:
        """The members that have it and the others, without the doubled."""
        members = others = 0
        for chunk, places in enumerate(self._marks.having[mark]):
            single = places & ~self._marks.having[DOUBLED][chunk]
            listed = self._members_in(chunk)
            members += count(single & listed)
            others += count(single & ~listed)
        return members, others

    def _members_in(self, chunk: int) -> int:
        return int.from_bytes(self._members[chunk * CHUNK_BYTES : (chunk + 1) * CHUNK_BYTES], "little")
