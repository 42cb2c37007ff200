"""Writes September 2025 as the loggers of site.toml might have, each in its maker's layout.

    python examples/network/loggers.py loggers

The values are made up. TH-02's logger stops for six hours, and one of TH-10's thermistors fails for a day.
"""

import math
import sys
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path

START = datetime(2025, 9, 1)  # by the loggers' clocks, which keep UTC-9
HOURS = 720


def temperature_c(borehole: int, depth_m: float, hour: int) -> float:
    """A day's wave and a year's, each damped and delayed with depth."""
    day = 3 * math.exp(-depth_m / 0.1) * math.sin(math.tau * (hour - 9) / 24 - depth_m / 0.1)
    year = 9 * math.exp(-depth_m / 1.5) * math.cos(math.tau * (hour + 1_100) / 8_760 - depth_m / 1.5)
    return day + year - 2.5 - 0.07 * borehole + 0.03 * depth_m


def campbell(borehole: int) -> Iterator[str]:
    yield f'"TOA5","TH{borehole}","CR1000X","{4_000 + borehole}","CR1000X.Std.07","CPU:th.CR1X","1","Hourly"'
    yield '"TIMESTAMP","RECORD","BattV_Min","AirT_Avg","Snow","Ts_1_Avg","Ts_2_Avg","Ts_3_Avg","Ts_4_Avg"'
    yield '"TS","RN","Volts","Deg C","cm","Deg C","Deg C","Deg C","Deg C"'
    yield '"","","Min","Avg","Smp","Avg","Avg","Avg","Avg"'
    for hour in range(HOURS):
        if not (borehole == 2 and 300 <= hour < 306):
            depths_m = -0.05, 0, 0.2, 0.4, 0.5 + borehole / 20
            air, *ground = (f"{temperature_c(borehole, depth_m, hour):.3f}" for depth_m in depths_m)
            snow = f"{max(hour - 600, 0) / 10:g}"
            yield ",".join([f'"{START + timedelta(hours=hour)}"', str(hour), "12.9", air, snow, *ground])


def hobo(borehole: int) -> Iterator[str]:
    depths_m = 0, 0.25, 0.5, 1
    yield f'"Plot Title: TH{borehole}"'
    yield '"#","Date Time, GMT-09:00",' + ",".join(f'"Temp, °C (LGR S/N: 7, LBL: {one})"' for one in depths_m)
    for hour in range(HOURS):
        ground = (f"{temperature_c(borehole, depth_m, hour):.3f}" for depth_m in depths_m)
        yield ",".join([str(hour + 1), f"{START + timedelta(hours=hour):%m/%d/%y %I:%M:%S %p}", *ground])


def geoprecision(borehole: int) -> Iterator[str]:
    depths_m = [number / 2 for number in range(60)] if borehole == 12 else [0, 0.5, 1, 2, 3, 5, 7, 10]
    yield f"Logger: #E500{borehole:02} 'TH{borehole}' - USP_EXP2 - (CGI) Expander for GP5W - (V2.7)"
    yield ",".join(["No", "Time", *(f"#{number + 1}:oC" for number in range(len(depths_m))), "#HK-Bat:V"])
    for hour in range(0, HOURS, 6):
        ground = [f"{temperature_c(borehole, depth_m, hour):.4f}" for depth_m in depths_m]
        if borehole == 10 and 120 <= hour < 144:
            ground[3] = "-99.99"
        yield ",".join([str(hour // 6 + 1), f"{START + timedelta(hours=hour):%d.%m.%Y %T}", *ground, "3.6"])


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    folder.mkdir(parents=True, exist_ok=True)
    for number in range(1, 13):
        lines = (campbell, hobo, geoprecision)[(number - 1) // 4](number)
        (folder / f"TH-{number:02}.csv").write_text("".join(f"{line}\n" for line in lines), "utf-8")
