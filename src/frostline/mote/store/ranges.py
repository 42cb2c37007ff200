"""A set of integers, kept as ranges."""

from bisect import bisect_left

RANGES_MAX = 24  # in a set that RAM keeps


class Ranges:
    """A set of integers. `edges` has the start and the end of each range, in order. No two ranges touch."""

    def __init__(self) -> None:
        self.edges: list[int] = []
        self.has_forgotten = False  # any range, in `trim`

    def has(self, item: int) -> bool:
        return bisect_left(self.edges, item + 1) % 2 == 1

    def put(self, start: int, end: int, is_in: bool = True) -> None:
        """Add the integers from `start` to just before `end`, or remove them if `is_in` is false."""
        low, high = bisect_left(self.edges, start), bisect_left(self.edges, end + 1)
        self.edges[low:high] = [start] * (low % 2 != is_in) + [end] * (high % 2 != is_in)

    def put_all(self, pairs: list[tuple[int, int]], is_in: bool = True) -> None:
        for start, end in pairs:
            self.put(start, end, is_in)

    def pairs(self) -> list[tuple[int, int]]:
        return [(self.edges[at], self.edges[at + 1]) for at in range(0, len(self.edges), 2)]

    def size(self) -> int:
        return sum([end - start for start, end in self.pairs()])

    def is_full(self) -> bool:
        return len(self.edges) >= 2 * RANGES_MAX

    def trim(self) -> None:
        """Drop the shortest ranges, until few enough are left to keep in RAM."""
        while len(self.edges) > 2 * RANGES_MAX:
            _, start, end = min([(end - start, start, end) for start, end in self.pairs()])
            self.put(start, end, False)
            self.has_forgotten = True
