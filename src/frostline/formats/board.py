"""The delays and imperfections that the simulator adds to the CC2420 radio, to model a real board.

benchmarks/radio.md describes each effect.
"""

from typing import Annotated, Final

from msgspec import Meta, Struct

_Milliseconds = Annotated[float, Meta(ge=0, le=10_000, description="milliseconds, from 0 to 10,000")]
_Microseconds = Annotated[float, Meta(ge=0, le=1_000, description="microseconds, from 0 to 1,000")]
_Decibels = Annotated[float, Meta(ge=0, le=30, description="decibels, from 0 to 30")]
_Hours = Annotated[float, Meta(ge=0, le=100_000, description="hours, from 0 to 100,000")]
_Chance = Annotated[float, Meta(ge=0, le=0.5, description="a chance from 0 to 0.5")]
_Celsius = Annotated[float, Meta(ge=-60, le=60, description="degrees Celsius, from -60 to 60")]
_Warming = Annotated[float, Meta(ge=0, le=60, description="degrees Celsius, from 0 to 60")]


class Board(Struct, frozen=True):
    """The size of each of a board's effects.

    The defaults are those of `--radio board`. A scenario's [radio.board] may set others, for an experiment.
    """

    reply_ms: _Milliseconds = 2.0  # from a result until the radio has the next order
    write_ms: _Milliseconds = 1.0  # more, for each write to flash
    erase_ms: _Milliseconds = 45.0
    # More, for each bytecode of the mote's. 3.5 is the estimate for an nRF52840. It is off because every mote
    # must then be counted, which is slow. Set it to try a change to a reply's path (journal/processor.md).
    bytecode_us: _Microseconds = 0.0
    burst_ms: _Milliseconds = 100.0  # the mean life of a link's draw. With 0 each frame has its own
    channel_db: _Decibels = 2.0  # the standard deviation of a link's gain on a channel other than the drone's
    # So often all those gains are drawn anew, as snow would move them. With 0 they never are, as the board's
    # contract says. Set it to see the mesh follow (journal/channels.md).
    redraw_hours: _Hours = 0.0
    noise: _Chance = 0.001  # that a sample senses something that is not there
    air_celsius: _Celsius = -5.0  # the daily mean
    daily_celsius: _Warming = 6.0  # the amplitude of the air's daily sine
    sun_celsius: _Warming = 10.0  # the most by which the sun warms any mote


NO_EFFECTS: Final = Board(reply_ms=0, write_ms=0, erase_ms=0, burst_ms=0, channel_db=0, noise=0)
