"""The survey of the archive's own tests."""

from frostline.formats.survey import Survey

SURVEY = Survey("basin", 2, 10, "guided", b"key")
