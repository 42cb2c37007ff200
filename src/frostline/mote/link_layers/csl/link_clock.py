"""The clock by which a mote samples the channel, and which its neighbours learn to predict.

It is the hardware clock with three changes. It starts from a phase that follows from the mote's id, so that
neighbours seldom sample together. It never goes back. And on a board with a thermometer it is compensated for
temperature, since sunshine moves a crystal's rate by 20 ppm in a quarter of an hour, which no neighbour can
foresee.
"""

from math import floor
from typing import Final

from frostline.coding.primitives import crc32
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link_layers.csl.timing import CYCLE

# A tuning-fork crystal's rate falls with the square of its distance from its turnover temperature.
_TURNOVER_CELSIUS: Final = 25
_SLOWER_PER_CELSIUS_SQUARED: Final = 0.034e-6
_STEP_MAX: Final = 360 * CYCLE  # twelve hours. Beyond that, many a jump would pass for drift


class LinkClock:
    """`now` is in ticks. `rate` is by how much it runs faster than the hardware clock."""

    def __init__(self, mote: int) -> None:
        self.hardware = 0
        self.lead = float(crc32(mote.to_bytes(4)) * 0x9E37_79B1 % CYCLE)  # over the hardware clock
        self.rate = 0.0
        self.now = self.lead
        self.before = self.now  # the reading before that
        self.celsius: int | None = None
        self.changes = 0  # of how it follows from the hardware clock
        self.watched_at = self.now  # when the temperature was last read

    def resume(self, hardware: int, lead: float, rate: float) -> None:
        """It had that lead and that rate at that tick, before a reboot."""
        self.rate = rate
        self.lead = lead + (self.hardware - hardware) * rate
        self.now = self.hardware + self.lead
        self.watched_at = hardware + lead
        self.changes += 1

    def read(self, clock_s: float) -> None:
        """A step back of the hardware clock counts as no time, and so do the whole cycles of a vast one."""
        hardware = floor(clock_s * TICKS_PER_S)
        step = hardware - self.hardware
        if 0 <= step < _STEP_MAX:
            self.lead += step * self.rate
        else:
            self.lead -= step if step < 0 else step - step % CYCLE
            self.changes += 1
        self.hardware = hardware
        self.before = self.now
        self.now = hardware + self.lead

    def note_temperature(self, celsius: int) -> None:
        """A change is taken to have come halfway between two readings."""
        if celsius != self.celsius:
            rate = _SLOWER_PER_CELSIUS_SQUARED * (celsius - _TURNOVER_CELSIUS) ** 2
            if self.rate:
                self.lead += (rate - self.rate) * (self.now - self.watched_at) / 2
                self.now = self.hardware + self.lead
            self.celsius, self.rate = celsius, rate
            self.changes += 1
        self.watched_at = self.now

    def at(self, hardware_tick: int) -> float:
        """What it read, or will read, at a nearby tick of the hardware clock."""
        return self.now + (hardware_tick - self.hardware) * (1 + self.rate)

    def during(self, hardware_tick: int) -> float:
        """The likeliest time of something that came within that tick."""
        return self.at(hardware_tick) + 0.5

    def exact_tick(self, time: float) -> float:
        """The inverse of `at`."""
        return self.hardware + (time - self.now) / (1 + self.rate)

    def tick(self, time: float) -> int:
        return round(self.exact_tick(time))

    def stamp(self, hardware_tick: int) -> int:
        return round(self.at(hardware_tick)) % CYCLE
