"""A script for either Python, which plays a trace again: replay.py TRACE [MODULE FACTORY [ITS FOLDER]]"""

import sys

module, factory = sys.argv[2:4] or ("frostline.mote.mote", "Mote")
sys.path.extend(sys.argv[4:])
if sys.implementation.name == "micropython":
    __import__("loading").load(module)

from frostline.formats.config import MoteConfig  # noqa: E402
from frostline.testbed.traces.replayer import Replayer  # noqa: E402

with open(sys.argv[1], "rb") as file:  # noqa: PTH123
    played = Replayer(getattr(__import__(module, None, None, [factory]), factory), MoteConfig, file)
    played.play()
print(f"{played.boots} boots, {played.calls} calls, {played.frames} frames, {played.flash_writes} writes")
