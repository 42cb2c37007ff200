"""Chooses a tree for each sheet (a few batches) of a page, so that no relay runs out of frames.

Only the relays that are shortest of frames report to the leader. It takes one sheet after another, and gives
each the tree that harms those relays least. A frame is dearer, the fewer that its relay has left.

This is a part of the forest, a rival design of round in which motes keep the trees of their last few rounds.
A tree's *age* is how many rounds ago it grew. A *stock* is what a subtree reports of its sheets and relays.
"""

from math import exp
from typing import Final

from frostline.rivals.forest.messages import SHEETS_MAX, Relay, Stock

_RELAYS_MAX: Final = 48  # in a report
_STRAYS_MAX: Final = 24  # likewise. A tree that more motes are not in is given up
_DRAFTS_MAX: Final = 2 * SHEETS_MAX
_USUAL_SHEETS: Final = 14  # in a page, by which a relay judges its risk
_MARGIN_FRAMES: Final = 125  # for bad luck, and for a sheet on its way from its maker to a trunk
_TIGHT_FRAMES: Final = 270  # a relay that would have more left does not report
_SLIGHT_FRAMES: Final = 12  # a tree that costs a relay no more is not worth naming
_FEW_TREES: Final = 8
_PRICE_FRAMES: Final = 150  # fewer left make a frame dearer by a factor of e
_REPEAT_TIMES: Final = 3  # as dear, for each sheet that a tree has already, since unheard relays pay too


def _uses_max(trees: int) -> int:
    return max(2, 8 // max(trees, 1))


def _slack(relay: Relay, trees: int) -> int:
    """The frames that `relay` would have left after a usual page, spread evenly over so many `trees`."""
    sheets = min(_USUAL_SHEETS, trees * _uses_max(trees))
    return relay.spare - sum(relay.costs.values()) * sheets // max(trees, 1)


def own_relay(spare: int, costs: dict[int, int]) -> list[Relay]:
    """This mote's entry for the leader's list of relays that may run short of frames, or [] if it
    has enough.
    """
    named = {age: frames for age, frames in costs.items() if frames > _SLIGHT_FRAMES}
    slight = (sum(costs.values()) - sum(named.values())) * _USUAL_SHEETS // max(len(costs), _USUAL_SHEETS)
    relay = Relay(max(spare - slight, 0), named)
    return [relay] if named and _slack(relay, len(costs)) < _TIGHT_FRAMES else []


def merged(stocks: list[Stock], trees: int) -> Stock:
    """Merge the children's `stocks` into one, cut to the size of a report."""
    stock, strays = Stock(), {}
    for one in stocks:
        stock.drafts += one.drafts
        stock.relays += one.relays
        stock.unfit |= one.unfit
        strays.update(one.strays)
    stock.drafts = sorted(set(stock.drafts))[:_DRAFTS_MAX]
    if len(stock.relays) > _RELAYS_MAX:
        order = sorted([(_slack(one, trees), at) for at, one in enumerate(stock.relays)])
        stock.relays = [stock.relays[at] for _, at in order[:_RELAYS_MAX]]
    while True:
        stock.strays = {mote: ages & ~stock.unfit for mote, ages in strays.items() if ages & ~stock.unfit}
        if len(stock.strays) <= _STRAYS_MAX:
            return stock
        stock.unfit |= _most_lacked(list(stock.strays.values()))


def _most_lacked(sets: list[int]) -> int:
    bits = [1 << age for age in range(max(sets).bit_length())]
    return max([(len([one for one in sets if one & bit]), bit) for bit in bits])[1]


def allot(relays: list[Relay], ages: list[int], sheets: int) -> bytes:
    """Choose a tree for each of so many `sheets`, or for as many as the `relays` can afford.

    `ages` are those of the usable trees. The result has one age for each sheet.
    """
    if len(ages) > _FEW_TREES:  # the newest is kept for the votes, and as every sheet's second way
        ages = [age for age in ages if age]
    left, chosen = [one.spare for one in relays], b""
    while len(chosen) < sheets:
        offers = []
        for age in ages:
            uses = chosen.count(bytes((age,)))
            payers = [(left[at], one.costs[age]) for at, one in enumerate(relays) if age in one.costs]
            if uses < _uses_max(len(ages)) and all(_can_pay(spare, frames) for spare, frames in payers):
                price = sum([_price(spare - frames) - _price(spare) for spare, frames in payers])
                offers.append((price * (1 + _REPEAT_TIMES * uses) + uses / 20, age))
        if not offers:
            break
        best = min(offers)[1]
        chosen += bytes((best,))
        left = [spare - one.costs.get(best, 0) for spare, one in zip(left, relays)]
    return chosen


def _can_pay(spare: int, frames: int) -> bool:
    return spare >= frames + min(2 * frames, _MARGIN_FRAMES)


def _price(spare: int) -> float:
    return exp(-spare / _PRICE_FRAMES)
