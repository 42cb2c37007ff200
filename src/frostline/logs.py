"""Sends the `frostline` loggers to the standard error, in a command and in every process that it starts."""

import logging
import os

_LEVEL_VARIABLE = "FROSTLINE_LOG"


def start_logging(level: str = "") -> None:
    """Without a `level`, such as INFO, the one is taken that this process inherited, if any."""
    if level := level or os.environ.get(_LEVEL_VARIABLE, ""):
        os.environ[_LEVEL_VARIABLE] = level
        logging.basicConfig(format="%(name)s: %(message)s")
        logging.getLogger("frostline").setLevel(level)
