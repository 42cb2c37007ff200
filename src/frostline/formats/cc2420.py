"""The timing and power of the CC2420, the IEEE 802.15.4 radio that sleeps (benchmarks/radio.md)."""

from typing import Final

TICKS_PER_S: Final = 32_768  # of a mote's timer
CHANNELS: Final = 16
DRONE_CHANNEL: Final = 0
DRONE_CALL_S: Final = 8.0  # a mote must listen on the drone's channel at least this often

WAKE_S: Final = 1.2e-3  # from off until it can send or listen
TURN_S: Final = 192e-6  # between sending and listening, or between channels
SAMPLE_S: Final = 0.33e-3  # the shortest listening that can sense a signal
BYTE_S: Final = 32e-6
OVERHEAD_BYTES: Final = 17  # of the MAC and PHY layers, on every frame
PEEK_BYTES: Final = 8  # of a payload, that a listener may read before the rest has come

POWER_DBM: Final = 0  # its highest, at which it always sends
SENSITIVITY_DBM: Final = -95
SEND_MW: Final = 52.2
LISTEN_MW: Final = 56.4
WAKE_MJ: Final = 0.012
ON_S_PER_HOUR: Final = 72  # promise 6


def air_s(payload_bytes: int) -> float:
    return (payload_bytes + OVERHEAD_BYTES) * BYTE_S
