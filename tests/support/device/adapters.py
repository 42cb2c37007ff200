"""The settings of a mote whose adapters are tested."""

from frostline.formats.survey import Survey

CONFIG = Survey("bench", 6, 6, "guided", b"key", chosen_quorum=3, holders=3).config_of(2)
