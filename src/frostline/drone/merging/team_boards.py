"""Finding the ids that two teams have met on different radios, which only their merge can show."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import permutations

from frostline.drone.archive.tables import COLUMNS, Row
from frostline.drone.merging.branches import Branch
from frostline.drone.rival_boards import Moment, Sighting

_FLIGHT = COLUMNS["health"].index("flight")


def sightings_between(
    tips: Sequence[Branch], reports_of: Callable[[int], Iterable[Row]]
) -> Iterator[tuple[int, Sighting]]:
    """Yield each mote that two teams met on different boards, with a record of that finding.

    Nothing shows when the second board first ran.
    """
    for one, other in permutations(tips, 2):
        if not ((earlier := one.rosters) and (later := other.rosters)):
            continue
        for mote in sorted(one.heard_s.keys() & other.heard_s.keys() & earlier.devices.lives.keys()):
            if one.heard_s[mote] >= (last_s := other.heard_s[mote]):
                continue
            radio, boards = earlier.devices.boards_of(mote).own, later.devices.boards_of(mote)
            if radio and boards.own and radio not in (boards.own, *boards.left):
                flight = max((row[_FLIGHT] for row in reports_of(mote)), default=0)
                yield mote, Sighting(Moment(flight, last_s), last_s, "moved", 0, radio)
