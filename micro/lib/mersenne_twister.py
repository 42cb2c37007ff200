"""MT19937, drawn from just as CPython's `random.Random` is, so that a seed gives the same numbers on both."""

from array import array
from math import ceil, cos, log, pi, sin, sqrt

_WORDS = 624
_WORD = 0xFFFF_FFFF


class Random:
    def __init__(self, seed: int) -> None:
        key = [seed & _WORD]
        while seed := seed >> 32:
            key.append(seed & _WORD)
        self._state = state = array("I", range(_WORDS))
        self._next = _WORDS
        self._spare_gauss = None
        state[0] = 19_650_218
        for at in range(1, _WORDS):
            state[at] = (1_812_433_253 * (state[at - 1] ^ state[at - 1] >> 30) + at) & _WORD
        keyed_steps = max(_WORDS, len(key))
        for step in range(keyed_steps + _WORDS - 1):
            at = step % (_WORDS - 1) + 1
            before = state[at - 1] ^ state[at - 1] >> 30
            if step < keyed_steps:
                state[at] = (
                    (state[at] ^ before * 1_664_525) + key[step % len(key)] + step % len(key)
                ) & _WORD
            else:
                state[at] = ((state[at] ^ before * 1_566_083_941) - at) & _WORD
            if at == _WORDS - 1:
                state[0] = state[at]
        state[0] = 0x8000_0000

    def setstate(self, state: tuple) -> None:
        _, words, self._spare_gauss = state
        self._state, self._next = array("I", words[:_WORDS]), words[_WORDS]

    def _word(self) -> int:
        state = self._state
        if self._next == _WORDS:
            self._next = 0
            for at in range(_WORDS):
                joined = state[at] & 0x8000_0000 | state[(at + 1) % _WORDS] & 0x7FFF_FFFF
                state[at] = state[(at + 397) % _WORDS] ^ joined >> 1 ^ (0x9908_B0DF if joined & 1 else 0)
        word = state[self._next]
        self._next += 1
        word ^= word >> 11
        word ^= word << 7 & 0x9D2C_5680
        word ^= word << 15 & 0xEFC6_0000
        return word ^ word >> 18

    def getrandbits(self, count: int) -> int:
        bits = 0
        for shift in range(0, count, 32):
            bits |= self._word() >> max(0, 32 + shift - count) << shift
        return bits

    def randbytes(self, count: int) -> bytes:
        return self.getrandbits(8 * count).to_bytes(count, "little")

    def random(self) -> float:
        return ((self._word() >> 5 << 26) + (self._word() >> 6)) / (1 << 53)

    def uniform(self, low: float, high: float) -> float:
        return low + (high - low) * self.random()

    def gauss(self, mean: float, deviation: float) -> float:
        draw, self._spare_gauss = self._spare_gauss, None
        if draw is None:
            angle = self.random() * (2 * pi)
            radius = sqrt(-2 * log(1 - self.random()))
            draw, self._spare_gauss = cos(angle) * radius, sin(angle) * radius
        return mean + draw * deviation

    def randrange(self, start: int, stop: int | None = None) -> int:
        if stop is None:
            start, stop = 0, start
        if stop <= start:
            raise ValueError("empty range")
        bits = len(bin(stop - start)) - 2
        while (draw := self.getrandbits(bits)) >= stop - start:
            pass
        return start + draw

    def choice(self, items: list) -> object:
        return items[self.randrange(len(items))]

    def sample(self, items: list, count: int) -> list:
        """From a short list CPython takes out each item that it draws, and from a long one it draws again."""
        is_short = len(items) <= 21 + (4 ** ceil(log(3 * count, 4)) if count > 5 else 0)
        left, places = list(range(len(items))), []
        while len(places) < count:
            at = self.randrange(len(left))
            if left[at] not in places:
                places.append(left[at])
            if is_short:
                left[at] = left[-1]
                left.pop()
        return [items[place] for place in places]
