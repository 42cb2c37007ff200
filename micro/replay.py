"""A script for either Python, which plays a trace again: replay.py TRACE MODULE FACTORY [FOLDER OF MODULE]"""

import sys

from frostline.testbed.traces.replayer import Replayer


class Config:
    """The fields of a `MoteConfig`, which as a dataclass is not for a board."""

    def __init__(self, **fields: object) -> None:
        for name, value in fields.items():
            setattr(self, name, value)


trace, module, factory = sys.argv[1:4]
sys.path.extend(sys.argv[4:])
with open(trace, "rb") as file:  # noqa: PTH123
    replayer = Replayer(getattr(__import__(module, None, None, [factory]), factory), Config, file)
    replayer.play()
print(
    replayer.boots,
    "boots,",
    replayer.calls,
    "calls,",
    replayer.frames,
    "frames,",
    replayer.flash_writes,
    "writes",
)
