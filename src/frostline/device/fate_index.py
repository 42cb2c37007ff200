"""An index of every fate in a daemon's file, small enough for RAM: eight bytes for each line."""

from collections import defaultdict

# Each outranks the later ones. Only earlier releases wrote the last.
STATES = "sealed", "fetched", "held", "expired"
_BUCKETS = 4096
_KEY_BYTES = 7


class FateIndex:
    """Maps a reading's id to its fate, by a hash of 64 bits. One more byte of each entry has the fate."""

    def __init__(self) -> None:
        self._buckets: defaultdict[int, bytearray] = defaultdict(bytearray)

    def put(self, reading: str, state: str) -> None:
        bucket, key = _place_of(reading)
        entries = self._buckets[bucket]
        entries += key
        entries.append(STATES.index(state))

    def get(self, reading: str) -> str | None:
        """The furthest fate that the reading has been given, or None."""
        bucket, key = _place_of(reading)
        entries, ranks, at = self._buckets.get(bucket, b""), [], -1
        while (at := entries.find(key, at + 1)) >= 0:
            if at % (_KEY_BYTES + 1) == 0:
                ranks.append(entries[at + _KEY_BYTES])
        return STATES[min(ranks)] if ranks else None


def _place_of(reading: str) -> tuple[int, bytes]:
    """The bucket and the key of an id. Python's hash differs between processes, so neither is ever saved."""
    digest = hash(reading)
    return digest % _BUCKETS, (digest >> 8).to_bytes(_KEY_BYTES, signed=True)
