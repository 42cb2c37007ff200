"""The settings of a mote that has no neighbour to clear it."""

from frostline.formats.roster import Roster
from tests.support.small_mesh import MOTES

WITHOUT_ANOTHER = Roster.of(1, range(MOTES - 1), MOTES)
