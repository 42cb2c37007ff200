"""A script for MicroPython, which replays a mote's trace and says what takes the heap: weigh.py TRACE"""

import sys
from typing import Any

gc: Any = __import__("gc")


def live_kb() -> int:
    gc.collect()
    return int(gc.mem_alloc()) // 1_024


__import__("loading").load("frostline.mote.mote")
code_kb = live_kb()

from frostline.formats.config import MoteConfig  # noqa: E402
from frostline.mote.mote import Mote  # noqa: E402
from frostline.testbed.traces.replayer import Replayer  # noqa: E402


class Weigher(Replayer):
    most_kb = 0

    def enter(self, method: str, call: Any, arguments: tuple[Any, ...]) -> Any:
        if method == "take_order":  # so between two calls
            self.most_kb = max(self.most_kb, live_kb())
        return call(*arguments)


with open(sys.argv[1], "rb") as file:  # noqa: PTH123
    before_kb = live_kb()
    weigher = Weigher(Mote, MoteConfig, file)
    weigher.play()
print(f"the code takes {code_kb} KB, and the mote {weigher.most_kb - before_kb} KB at most")
