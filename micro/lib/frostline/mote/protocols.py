"""The twin of frostline/mote/protocols.py for MicroPython. A board has only the one round."""

from frostline.mote.pages.context import PAGES
from frostline.mote.pages.rounds import PageRounds

DEFAULT_PROTOCOL = PAGES
PROTOCOLS = {PAGES: PageRounds}
