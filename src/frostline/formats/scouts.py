"""The *scout*, a message by which a mote whose link has faded learns which neighbours can reach the other
end.
"""

from typing import Final

from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers

_ASKERS_MAX: Final = 8  # a message's holder, and as many helpers as it may have


class Scout:
    """A probe that asks a neighbour whether it can reach `target`. On its way back, it means yes.

    The target itself is sent a scout too, which asks nothing: its arrival is the test.
    """

    def __init__(self, target: int, askers: list[int], fragments: int, helpers: int, guesses: int) -> None:
        self.target = target
        self.askers = askers  # the mote that holds the message, and those that have passed this on
        self.fragments = fragments  # of the message
        self.helpers = helpers  # that the message may yet have, with the receiver
        self.guesses = guesses  # so many of those may be picked from the neighbours' lists of links
        self.is_back = 0
        self.is_pressing = 0  # earlier scouts have found no way, so help even if you are busy

    def pack(self) -> bytes:
        fields = [
            self.is_back | self.is_pressing << 1,
            self.target,
            self.fragments,
            self.helpers,
            self.guesses,
        ]
        return pack_integers(fields + self.askers)


def parse_scout(raw: bytes) -> Scout:
    fields = unpack_integers(raw)
    if not 5 < len(fields) <= 5 + _ASKERS_MAX:
        raise Malformed("a scout has too few or too many fields")
    scout = Scout(fields[1], list(fields[5:]), fields[2], fields[3], fields[4])
    scout.is_back, scout.is_pressing = fields[0] & 1, fields[0] >> 1 & 1
    return scout
