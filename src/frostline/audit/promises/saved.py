"""Promise 1: a sealed reading is mixed into codewords on 40 other motes, not mostly in one quarter of the
basin, and its source never takes the seal back.

A mote that did not answer, or lost flash, may have been a holder, so only what fails with all of those
counted is a breach. Sets of motes are integers here, a bit a mote.
"""

from functools import cache, reduce
from operator import or_

import numpy as np

from frostline.audit.haul import Haul
from frostline.audit.promises.base import Checker
from frostline.audit.record import Mask
from frostline.audit.shapes import contiguous

LEAST_HOLDERS = 40


def _bits(mask: Mask) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


class Saved(Checker):
    promise = "1"
    title = "Sealed means saved"

    def examine(self, haul: Haul) -> None:
        history, at = self.history, haul.flight.at
        seen = [mote for mote in haul.flight.current if not history.may_have_lost(mote, 0, at)]
        absent = ~history.mask(seen)
        unseen_in = [_bits(absent & (history.stripes == one)) for one in range(self.record.survey.stripes)]
        quarters = [
            (_bits(history.mask(motes[: len(motes) // 4])), label)
            for label, motes in contiguous(self.record.positions_m, haul.rng)
        ]

        @cache
        def mixers(number: int) -> list[int]:
            """For each of a batch's symbols, the motes with a codeword in which it has some weight."""
            _, holders, vectors, _ = haul.batches[number]
            masks = np.zeros((vectors.shape[1], self.record.survey.deployed), dtype=np.bool_)
            rows, symbols = vectors.nonzero()
            masks[symbols, holders[rows]] = True
            return [_bits(mask) for mask in masks]

        few, huddled = [], []
        for row in haul.owed:
            places = haul.symbols[row.reading].items()
            others = ~(1 << row.mote)
            holders = (
                reduce(or_, (mixers(batch)[one] for batch, symbols in places for one in symbols), 0) & others
            )
            stripes = {history.stripes[haul.batches[batch].holders[0]] for batch, _ in places}
            unseen = sum(unseen_in[stripe] for stripe in stripes or range(len(unseen_in)))
            possible = (holders | unseen) & others
            self.finding.least("fewest_holders", possible.bit_count())
            self.finding.least("fewest_holders_seen", holders.bit_count())
            if possible.bit_count() < LEAST_HOLDERS:
                few.append(f"{row.reading} is on {possible.bit_count()} at most")
            inside, quarter, label = max(
                ((holders & bits).bit_count(), bits, label) for bits, label in quarters
            )
            share = inside / max(1, inside + (possible & ~quarter).bit_count())
            self.finding.most("largest_share_in_a_quarter", share)
            if share > 0.5:
                huddled.append(f"{row.reading} has {share:.0%} of them in {label}")
        self.finding.breach(f"{haul.name}: sealed on fewer than {LEAST_HOLDERS} other motes", few)
        self.finding.breach(f"{haul.name}: most holders in one quarter of the basin", huddled)
        forgotten = [
            row.reading
            for row in haul.owed
            if haul.own_sealed.get(row.reading) is False
            and not history.may_have_lost(row.mote, row.sealed_at, at)
        ]
        self.finding.breach(f"{haul.name}: sealed, but pending again at its source", forgotten)

    def conclude(self) -> None:
        figures = self.finding.figures
        if figures:
            self.finding.margin = (
                f"{figures['fewest_holders'] - LEAST_HOLDERS:+,} holders over {LEAST_HOLDERS},"
                f" counting unseen motes; at most {figures['largest_share_in_a_quarter']:.0%} in a quarter"
            )
