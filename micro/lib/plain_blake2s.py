"""BLAKE2s (RFC 7693), with as much of `hashlib.blake2s`'s interface as a mote uses."""

from struct import pack, unpack

_BLOCK_BYTES = 64
_WORD = 0xFFFF_FFFF
_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
_SCHEDULE = bytes(
    int(digit, 16)
    for digit in "0123456789abcdefea489fd61c02b753b8c052fdae3671947931dcbe265a40f8905724afe1bc683d"
    "2c6a0b834d75fe19c51fed4a0763928bdb7ec13950f4862a6fe9b308c2d714a5a2847615fb9e3cd0"
)
_COLUMNS = (0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)
_DIAGONALS = (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)
_MIXES = _COLUMNS + _DIAGONALS
_ROTATIONS = (16, 12), (8, 7)


def _compressed(state: list[int], block: bytes, count: int, is_last: bool) -> list[int]:
    words = unpack("<16I", block)
    v = state + list(_IV)
    v[12] ^= count & _WORD
    v[13] ^= count >> 32
    if is_last:
        v[14] ^= _WORD
    for step in range(len(_SCHEDULE)):
        a, b, c, d = _MIXES[step >> 1 & 7]
        first, second = _ROTATIONS[step & 1]
        v[a] = (v[a] + v[b] + words[_SCHEDULE[step]]) & _WORD
        mixed = v[d] ^ v[a]
        v[d] = (mixed >> first | mixed << 32 - first) & _WORD
        v[c] = (v[c] + v[d]) & _WORD
        mixed = v[b] ^ v[c]
        v[b] = (mixed >> second | mixed << 32 - second) & _WORD
    return [state[place] ^ v[place] ^ v[place + 8] for place in range(8)]


def _padded(raw: bytes, size: int) -> bytes:
    return raw + bytes(size - len(raw))


class Blake2s:
    def __init__(
        self, data: bytes = b"", *, digest_size: int = 32, key: bytes = b"", person: bytes = b""
    ) -> None:
        if not 1 <= digest_size <= 32 or len(key) > 32 or len(person) > 8:
            raise ValueError("a digest and a key have 32 bytes at most, and a purpose has 8")
        parameters = unpack("<8I", _padded(bytes((digest_size, len(key), 1, 1)), 24) + _padded(person, 8))
        self._state = [_IV[place] ^ parameters[place] for place in range(8)]
        self._size = digest_size
        self._count = 0
        self._block = _padded(key, _BLOCK_BYTES) if key else b""
        self.update(data)

    def update(self, data: bytes) -> None:
        at = 0
        while at < len(data):
            if len(self._block) == _BLOCK_BYTES:
                self._count += _BLOCK_BYTES
                self._state = _compressed(self._state, self._block, self._count, False)
                self._block = b""
            end = at + _BLOCK_BYTES - len(self._block)
            self._block += bytes(data[at:end])
            at = end

    def copy(self) -> "Blake2s":
        twin = Blake2s(digest_size=self._size)
        twin._state, twin._count, twin._block = self._state, self._count, self._block
        return twin

    def digest(self) -> bytes:
        block = _padded(self._block, _BLOCK_BYTES)
        state = _compressed(self._state, block, self._count + len(self._block), True)
        return pack("<8I", *state)[: self._size]
