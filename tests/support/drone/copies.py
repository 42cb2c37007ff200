"""The survey of the tests of copied shares."""

from frostline.formats.survey import Survey

SURVEY = Survey("bench", 6, 2, "guided", bytes(32))
