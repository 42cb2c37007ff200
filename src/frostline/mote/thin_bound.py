"""Choosing the code for a page, and bounding how many motes' shares could be too few to decode it.

A page's readings are coded in *batches*. A batch is combined into fixed *rows*, each row is cut into
*slices*, and a mote's share is a few weighted *sums* of its rows' slices (coding/shares.py). A *plan* is one
choice of those numbers.

A set of motes is *blind* to a batch if they cannot decode it, which is when all their sums lie in one
hyperplane. docs/seal.md has the argument, and seal_bound.py the inequality that the bound goes into.
"""

from math import log

from frostline.coding.shares import Coding
from frostline.formats.share import SLICES_MAX, SUMS_MAX
from frostline.mote.batch_shape import BatchShape
from frostline.mote.seal_bound import LOG_RISK, log_choose, row_layout, spare_for_zeros, usual_slack

PART_BYTES_MAX = 216  # of one batch on one mote, so that it fits a record
_SLICES_CHOSEN_MAX = 18  # the drone's work grows as their square (journal/thin-shares.md)
_DECODERS_PERCENT = 40  # of a quorum. So many motes decode a page, if they are picked at random
# The same two limits for a *lean* plan, which spares fewer votes and so is only for calm weather.
_LEAN_SLICES_MAX = 27
_LEAN_DECODERS_PERCENT = 55
_LOG_FIELD = log(256)
_LOG_WEIGHTS = log(255)  # since none is zero
_THICKNESSES = SLICES_MAX * SUMS_MAX


class Plan:
    """The code of one page: how its batches, of this `shape`, are spread over so many `motes`.

    The whole code is packed into one `number`, which the leader sends to all motes. Its high part is
    `motes_per_row`, as `row_layout` takes it. The more motes share each row, the fewer rows need be sent down
    the tree.
    """

    def __init__(self, motes: int, shape: BatchShape, number: int) -> None:
        size, degree = shape.generation_size, shape.degree
        self.motes = motes
        self.number = number
        self.motes_per_row = number // _THICKNESSES
        self.group, rows_each = row_layout(motes, self.motes_per_row, size, degree)  # motes due one row
        slices = degree * (1 + number // SUMS_MAX % (SLICES_MAX // degree))
        rows = max(-(-motes // self.group), rows_each)
        self.coding = Coding(size, degree, slices, 1 + number % SUMS_MAX, rows_each, rows)
        self.batch_bytes = self.coding.sums * self.coding.width_of(shape.symbol_bytes)  # of a full one

    def row_of(self, index: int) -> int:
        return index // self.group

    def keeps_within(self, blind_allowed: int) -> bool:
        return keeps_within(self.motes, self.group, self.coding, blind_allowed)

    def blind_max(self) -> int:
        return blind_max(self.motes, self.group, self.coding)

    def spared(self, quorum: int) -> int:
        """How many motes of a quorum may lack their shares, if it is still to decode the page."""
        return max(quorum - 1 - self.blind_max(), 0)


def keeps_within(motes: int, group: int, coding: Coding, blind_allowed: int) -> bool:
    """Whether at most `blind_allowed` motes can be blind, where each `group` of motes gets the same rows."""
    return all(
        _keeps_within(motes, group, coding, blind_allowed, held) for held in _cases(motes, group, coding)
    )


def blind_max(motes: int, group: int, coding: Coding) -> int:
    """A proved upper bound on the number of motes that can be blind under this coding."""
    most = 0
    for held in _cases(motes, group, coding):
        low, step = most, 1 if most else motes  # a later case is seldom much worse
        while not _keeps_within(motes, group, coding, most, held):
            low, most, step = most, most + step, 2 * step
        while most - low > 1:
            middle = (low + most) // 2
            low, most = (low, middle) if _keeps_within(motes, group, coding, middle, held) else (middle, most)
    return most


def _cases(motes: int, group: int, coding: Coding) -> list[int]:
    """The numbers of rows that a hyperplane may contain, each of which the bound must check.

    The lowest and the highest come first, as the likeliest to be the worst.
    """
    most = min(coding.generation_size - 1, coding.rows or -(-motes // group))
    return [most] + list(range(most))


def _keeps_within(motes: int, group: int, coding: Coding, blind_allowed: int, held: int) -> bool:
    if blind_allowed >= motes:
        return True
    size, rows = coding.generation_size, coding.rows or -(-motes // group)
    runs = held if held == rows else max(held - coding.rows_each + 1, 0)
    others, caught = motes - runs * group, blind_allowed + 1 - runs * group
    if caught <= 0:
        return False
    hyperplanes = log_choose(rows, held) + coding.slices * (size - held) * _LOG_FIELD - _LOG_WEIGHTS
    chance = hyperplanes + log_choose(others, caught) - caught * coding.sums * _LOG_WEIGHTS
    is_certain = coding.slices * coding.rows_each == 1  # a share is then a multiple of its row's symbol
    return is_certain or chance + log(size) < LOG_RISK


def spare_holders(holders: int, coding: Coding) -> int:
    """How many more motes than `holders` must vote, in case some shares happen to leave a reading out.

    That is 0 if each mote has one row over GF(256), since every sum then includes every slice. Otherwise two
    weights may cancel.
    """
    return 0 if coding.rows_each == coding.degree == 1 else spare_for_zeros(holders)


def choose(
    motes: int,
    blind_allowed: int,
    shape: BatchShape,
    quorum: int,
    most_bytes: int,
    has_spares: bool = True,
    is_lean: bool = False,
) -> Plan | None:
    """Choose the cheapest plan whose blind sets have at most `blind_allowed` motes, or None if there is none.

    Cheapest means the least flash, and then the fewest rows to send.

    - A mote's share of a full batch may take `most_bytes` at most.
    - Within that, shares are made large enough for two fifths of a quorum to decode, if they are picked at
      random. If the plan `is_lean`, 55% must.
    - Unless the site `has_spares` (more motes than it needs), the plan must be one that needs no
      `spare_holders`.
    """
    thicknesses = [one for one in _thicknesses(shape, is_lean) if one[0] <= most_bytes]
    percent = _LEAN_DECODERS_PERCENT if is_lean else _DECODERS_PERCENT
    best: Plan | None = None
    for cost, slices, sums in thicknesses:
        if best and cost > best.batch_bytes:
            break
        is_thick_enough = 100 * shape.generation_size * slices <= percent * quorum * sums
        if is_thick_enough or (not is_lean and cost >= min(thicknesses[-1][0], shape.symbol_bytes)):
            plan = _widest(motes, blind_allowed, shape, slices, sums, has_spares)
            if plan and (best is None or plan.motes_per_row > best.motes_per_row):
                best = plan
    return best


def choose_with_slack(
    motes: int, absent: int, shape: BatchShape, quorum: int, most_bytes: int, has_spares: bool = True
) -> Plan | None:
    """Choose a plan that still seals if a few more motes (`usual_slack`) fail before they vote.

    If there is none, choose the plan that tolerates the most such failures.
    """
    allowed = quorum - 1 - absent
    low, high = allowed - usual_slack(quorum), allowed
    if best := choose(motes, low, shape, quorum, most_bytes, has_spares):
        return best
    best = choose(motes, high, shape, quorum, most_bytes, has_spares)
    while best and high - low > 1:
        middle = (low + high) // 2
        if stronger := choose(motes, middle, shape, quorum, most_bytes, has_spares):
            best, high = stronger, middle
        else:
            low = middle
    return best


def batch_bytes(motes: int, absent: int, shape: BatchShape, quorum: int) -> int:
    """The bytes of a mote's share of a full batch, if flash is ample and so many of `motes` are `absent`.

    If nothing can then seal, it is the size for a page that is only stored.
    """
    present = max(motes - absent, 1)
    plan = choose_with_slack(present, absent, shape, quorum, PART_BYTES_MAX)
    if plan is None and absent:
        plan = choose_unsealed(present, motes, shape, quorum, shape.symbol_bytes)
    return (plan or thinnest(present, shape)).batch_bytes


def choose_unsealed(motes: int, roster: int, shape: BatchShape, quorum: int, most_bytes: int) -> Plan:
    """Choose the plan for a page that can be stored but cannot seal.

    Any quorum of the motes that store it can decode it, and if possible any half of them. Its shares are
    usually as small as those of a sealed page in fair weather. But if only a small part of the roster is
    present, they may be larger, since those motes also have fewer readings.
    """
    usual = min(most_bytes, batch_bytes(max(roster, motes), 0, shape, quorum)) * max(roster // motes, 1)
    return (
        choose(motes, min(quorum - 1 - usual_slack(quorum), motes // 2), shape, quorum, usual)
        or choose(motes, min(quorum, motes) - 1, shape, quorum, usual)
        or (choose(motes, quorum - 1, shape, quorum, PART_BYTES_MAX) if motes >= quorum else None)
        or thinnest(motes, shape)
    )


def thinnest(motes: int, shape: BatchShape) -> Plan:
    """The plan with the least flash and the fewest rows, as a fallback when no plan meets the bound."""
    _, slices, sums = _thicknesses(shape)[0]
    return Plan(motes, shape, _number(motes, slices, sums, shape.degree))


def _number(motes_per_row: int, slices: int, sums: int, degree: int) -> int:
    return motes_per_row * _THICKNESSES + (slices // degree - 1) * SUMS_MAX + sums - 1


def _thicknesses(shape: BatchShape, is_lean: bool = False) -> list[tuple[int, int, int]]:
    """The possible sizes of a share, the smallest first, as (bytes for a full batch, slices, sums).

    A number of slices is left out if fewer slices would give sums of the same length.
    """
    found = []
    last_width = 0
    most = _LEAN_SLICES_MAX if is_lean else _SLICES_CHOSEN_MAX
    for slices in range(shape.degree, most + 1, shape.degree):
        width = -(-shape.symbol_bytes // slices)
        if width != last_width:
            found += [(sums * width, slices, sums) for sums in range(1, SUMS_MAX + 1)]
        last_width = width
    return sorted([one for one in found if one[0] <= PART_BYTES_MAX])


def _widest(
    motes: int, blind_allowed: int, shape: BatchShape, slices: int, sums: int, has_spares: bool
) -> Plan | None:
    """The plan with these `slices` and `sums` in which the most motes share a row, while few enough can be
    blind.

    Returns None if there is none.
    """

    def sound(motes_per_row: int) -> Plan | None:
        plan = Plan(motes, shape, _number(motes_per_row, slices, sums, shape.degree))
        has_holders = has_spares or not spare_holders(0, plan.coding)
        return plan if has_holders and plan.keeps_within(blind_allowed) else None

    size, fewest = shape.generation_size, row_layout(motes, 0, 1, shape.degree)[0]  # to a row, at one each
    best = sound(motes) if size == 1 else (sound(fewest) if fewest > 1 else None) or sound(1) or sound(0)
    high = min(blind_allowed // (size - 1), motes) + 1 if size > 1 else 0  # a lone symbol is every row
    while best and high - best.motes_per_row > 1:
        middle = (best.motes_per_row + high) // 2
        wider = sound(middle)
        best, high = (wider, high) if wider else (best, middle)
    return best
