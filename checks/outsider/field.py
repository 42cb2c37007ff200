"""GF(256), and a search for blind sets: motes whose codewords of one batch fall short of full rank."""

from collections import Counter

import numpy as np


class Field:
    def __init__(self, polynomial):
        self.product = np.zeros((256, 256), np.uint8)
        shifted, factors = np.arange(256), np.arange(256)
        for bit in range(8):
            self.product ^= np.outer(shifted, factors >> bit & 1).astype(np.uint8)
            shifted = shifted << 1 ^ (shifted >> 7) * polynomial
        self.inverse = (self.product == 1).argmax(axis=1)

    def blind_set(self, rows, order):
        """Motes of `order` whose `rows` all lie in one hyperplane, and those that have none.

        The span grows by the direction that swallows the most rows; ties go to the earliest mote.
        """
        owners = [mote for mote in order for _ in rows.get(mote, [])]
        if not owners:
            return set(order)
        rest = np.array([row for mote in order for row in rows.get(mote, [])], np.uint8)
        for _ in range(rest.shape[1] - 1):
            outside = rest[rest.any(axis=1)]
            if not len(outside):
                break
            leads = outside[np.arange(len(outside)), (outside != 0).argmax(axis=1)]
            directions = self.product[self.inverse[leads][:, None], outside]
            pivot = np.frombuffer(Counter(map(bytes, directions)).most_common(1)[0][0], np.uint8)
            rest ^= self.product[rest[:, (pivot != 0).argmax()][:, None], pivot]
        return set(order) - {mote for mote, row in zip(owners, rest, strict=True) if row.any()}
