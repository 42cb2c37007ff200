"""The messages that the forest, a rival design of round, adds to those of formats/waves.py.

A *sheet* is a few batches of a page, which a mote near their sources (its *maker*) spreads over one tree. It
is named by its maker's nonce until it has a number. A tree is named by its *age*, which is how many rounds
before the message's own it grew. A set of trees has a bit for each age.
"""

from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, split_integers
from frostline.formats.page_log import PAGE_NAME_BYTES
from frostline.formats.waves import NONCE_BYTES, Forecast, Terms

# The kinds of turn, as the annex of a wave's forecast. That of the terms is `PLAIN` if the next must be.
PLAIN: Final = 0  # a page of the default round
SHEETS: Final = 1
BARE: Final = 2  # no page. The turn only grows a tree

TREES_MAX: Final = 32
SHEET_BATCHES: Final = 3
SHEETS_MAX: Final = 21  # in a page
FRAMES_UNIT: Final = 8  # in which a `Relay` counts, so that each figure takes a byte
_BYTE_MAX: Final = 255
_DRAFT_BYTES: Final = NONCE_BYTES + 3


def _integers(raw: bytes, count: int) -> tuple[tuple[int, ...], bytes]:
    values, rest = split_integers(raw, count)
    if len(values) < count:
        raise Malformed("a message ends early")
    return values, rest


def _items(raw: bytes, count: int, size: int) -> tuple[list[bytes], bytes]:
    if len(raw) < count * size:
        raise Malformed("a message ends early")
    return [raw[at : at + size] for at in range(0, count * size, size)], raw[count * size :]


def _pack_strays(strays: dict[int, int]) -> bytes:
    return pack_integers([field for stray in sorted(strays.items()) for field in stray])


def _strays_in(raw: bytes, count: int) -> tuple[dict[int, int], bytes]:
    fields, rest = _integers(raw, 2 * count)
    return {fields[at]: fields[at + 1] for at in range(0, len(fields), 2)}, rest


def draft_of(rank: bytes, age_hours: int, nonce: bytes) -> bytes:
    """Pack a *draft*, which announces a sheet that has its readings but no number. Lower drafts should go
    first.
    """
    return rank + bytes((age_hours,)) + nonce


def age_hours_of(draft: bytes) -> int:
    return draft[-NONCE_BYTES - 1]


def maker_of(draft: bytes) -> bytes:
    return draft[-NONCE_BYTES:]


class Relay:
    """A relay that may run short of frames: how many it has to spare, and what a sheet costs it
    on each tree.
    """

    def __init__(self, spare: int, costs: dict[int, int]) -> None:
        self.spare = spare
        self.costs = costs

    def pack(self) -> bytes:
        fields = [len(self.costs), min(self.spare // FRAMES_UNIT, _BYTE_MAX)]
        for age, frames in sorted(self.costs.items()):
            fields += [age, min((frames + FRAMES_UNIT // 2) // FRAMES_UNIT, _BYTE_MAX)]
        return bytes(fields)


def _relay_in(raw: bytes) -> tuple[Relay, bytes]:
    pairs, rest = _items(raw, 1 + sum(raw[:1]), 2)
    costs = {one[0]: one[1] * FRAMES_UNIT for one in pairs[1:]}
    if max([0] + list(costs)) >= TREES_MAX:
        raise Malformed("no tree is so old")
    return Relay(pairs[0][1] * FRAMES_UNIT, costs), rest


class Stock:
    """What a subtree reports to the leader: its drafts, its relays that are short of frames, and its broken
    trees.

    It holds until a later report has another.
    """

    def __init__(self) -> None:
        self.drafts: list[bytes] = []
        self.relays: list[Relay] = []  # the few that are shortest of frames
        self.strays: dict[int, int] = {}  # motes that are not in some trees, each with those
        self.unfit = 0  # trees that are not to be used again

    def digest(self) -> int:
        """A checksum that shows whether this report has changed. It leaves out the spare frames, which always
        change a little.
        """
        costs = sorted([one.pack()[2:] for one in self.relays])
        return crc32(b"".join(self.drafts + costs) + pack_integers([self.unfit]) + _pack_strays(self.strays))

    def pack(self) -> bytes:
        head = pack_integers((self.unfit, len(self.drafts), len(self.relays), len(self.strays)))
        relays = b"".join([one.pack() for one in self.relays])
        return head + b"".join(self.drafts) + relays + _pack_strays(self.strays)


def parse_stock(raw: bytes) -> Stock:
    stock = Stock()
    (stock.unfit, drafts, relays, strays), raw = _integers(raw, 4)
    stock.drafts, raw = _items(raw, drafts, _DRAFT_BYTES)
    for _ in range(relays):
        relay, raw = _relay_in(raw)
        stock.relays.append(relay)
    stock.strays = _strays_in(raw, strays)[0]
    return stock


class Allotment:
    """The leader's choice of a tree and a number for each sheet. A subtree is sent only those for its own
    sheets.
    """

    def __init__(self, unfit: int, ages: bytes) -> None:
        self.unfit = unfit
        self.ages = ages  # of each sheet's tree
        self.grants: dict[bytes, int] = {}  # the number of each maker's sheet
        self.strays: dict[int, int] = {}  # as in a `Stock`. Makers send them their pieces on the newest tree

    def pack_for(self, makers: list[bytes]) -> bytes:
        grants = [one + bytes((self.grants[one],)) for one in makers if one in self.grants]
        strays = self.strays if grants else {}
        head = pack_integers((self.unfit, len(self.ages), len(grants), len(strays)))
        return head + self.ages + b"".join(grants) + _pack_strays(strays)


def parse_allotment(raw: bytes) -> Allotment:
    (unfit, sheets, grants, strays), raw = _integers(raw, 4)
    allotment = Allotment(unfit, raw[:sheets])
    granted, raw = _items(raw[sheets:], grants, NONCE_BYTES + 1)
    allotment.grants = {one[:-1]: one[-1] for one in granted}
    allotment.strays = _strays_in(raw, strays)[0]
    is_sound = len(allotment.ages) == sheets <= SHEETS_MAX and max(b"\0" + allotment.ages) < TREES_MAX
    if not is_sound or any(number >= sheets for number in allotment.grants.values()):
        raise Malformed("no page has these sheets")
    return allotment


class Spread:
    """A message that carries part of a sheet over a tree: one batch, or some motes' shares.

    `terms` has the page's size and coding, but this sheet's count of batches. It is sent as an `Offer` with
    the number 0, which the default round never uses. A message with no `data` means one of two other things:

    - Usually it goes towards the sheet's maker, and asks it to spread the sheet again.
    - With `has_more`, it tells a neighbour that the sender has lost its trees from before round `turn`, as
      after a reboot.
    """

    def __init__(self, page: bytes, turn: int, number: int, age: int, terms: Terms) -> None:
        self.page = page
        self.turn = turn
        self.number = number  # of the sheet
        self.age = age
        self.terms = terms
        self.batch = 0  # one more than the place in the sheet of the batch that `data` is, or 0 for pieces
        self.has_more = 0  # pieces follow. Of a batch, it says that its train is shared
        self.data = b""

    def pack_head(self) -> bytes:
        terms = self.terms
        flags = self.has_more | self.batch << 1 | terms.batches << 3
        fields = self.turn, self.number, self.age, flags, terms.ids, terms.plan, terms.symbol_bytes
        sizes = pack_integers(fields + (terms.last_symbol_bytes, len(terms.gaps)))
        return self.page[:NONCE_BYTES] + b"\0" + self.page[NONCE_BYTES:] + sizes + terms.gaps


def is_spread(offer: bytes) -> bool:
    return offer[NONCE_BYTES : NONCE_BYTES + 1] == b"\0"


def parse_spread(raw: bytes) -> Spread:
    page, terms = raw[:NONCE_BYTES] + raw[NONCE_BYTES + 1 : PAGE_NAME_BYTES + 1], blank_terms()
    (turn, number, age, flags), raw = _integers(raw[PAGE_NAME_BYTES + 1 :], 4)
    (terms.ids, terms.plan, terms.symbol_bytes, terms.last_symbol_bytes, gaps), raw = _integers(raw, 5)
    terms.batches, terms.gaps = flags >> 3, raw[:gaps]
    if number >= SHEETS_MAX or age >= TREES_MAX or terms.batches > SHEET_BATCHES:
        raise Malformed("no page has this sheet")
    spread = Spread(page, turn, number, age, terms)
    spread.has_more, spread.batch, spread.data = flags & 1, flags >> 1 & 3, raw[gaps:]
    return spread


def blank_terms() -> Terms:
    return Terms(Forecast(0, 0, 0, 0, 0, 0))
