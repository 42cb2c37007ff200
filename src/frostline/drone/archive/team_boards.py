"""Two teams may each have met another board under one id, which only their merge can show."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import permutations

from frostline.drone.archive.branches import Branch
from frostline.drone.archive.tables import COLUMNS, Row
from frostline.drone.clock_check import allowed_s
from frostline.drone.clock_history import sortie_at
from frostline.drone.rival_boards import Moment, Sighting, Uptime, was_up_at
from frostline.drone.state import SurveyState

_FLIGHT, _HEARD, _UP, _GAPS = map(COLUMNS["health"].index, ("flight", "heard_s", "up_s", "clock_gaps"))


def sightings_between(
    tips: Sequence[Branch], reports_of: Callable[[int], Iterable[Row]]
) -> Iterator[tuple[int, Sighting]]:
    """Each with its mote. Nothing tells when the boards parted."""
    for one, other in permutations(tips, 2):
        if not ((earlier := one.rosters) and (later := other.rosters)):
            continue
        for mote in sorted(one.heard_s.keys() & other.heard_s.keys() & earlier.devices.lives.keys()):
            if (then_s := one.heard_s[mote]) >= (last_s := other.heard_s[mote]):
                continue
            radio, boards = earlier.devices.boards_of(mote).own, later.devices.boards_of(mote)
            if radio and boards.own and radio not in (boards.own, *boards.left):
                flight = max((row[_FLIGHT] for row in reports_of(mote)), default=0)
                yield mote, Sighting(Moment(flight, last_s), last_s, "moved", 0, radio)
            elif not radio:
                lives = (
                    earlier.devices.lives[mote],
                    later.devices.lives.get(mote, earlier.devices.lives[mote]),
                )
                are_steady = earlier.clocks.jumps.get(mote) == later.clocks.jumps.get(
                    mote
                )  # its clock, and the drones'
                are_steady &= mote not in one.undated and mote not in other.undated
                are_reported = _has_reported(earlier, mote, then_s) and _has_reported(later, mote, last_s)
                rows = sorted(reports_of(mote), key=lambda row: row[_FLIGHT]) if are_reported else []
                met = sorted((row for row in rows if row[_HEARD] <= then_s), key=lambda row: row[_HEARD])
                for row in rows if met else ():
                    is_another = lives[0] != lives[1] or (are_steady and _are_two_boots(met[-1], row))
                    if is_another and row[_HEARD] == last_s and was_up_at(then_s, last_s, row[_UP]):
                        at = Moment(row[_FLIGHT], last_s)
                        uptime = Uptime(row[_UP], Moment(met[-1][_FLIGHT], met[-1][_HEARD]))
                        yield mote, Sighting(at, last_s, "later", 0, None, lives, uptime=uptime)


def _are_two_boots(first: Row, second: Row) -> bool:
    """That ran at once. Clones share a life, but seldom the instant of their boots."""
    apart_s = second[_HEARD] - first[_HEARD]
    if first[_GAPS] or second[_GAPS] or not was_up_at(first[_HEARD], second[_HEARD], second[_UP]):
        return False
    return bool(abs(second[_UP] - first[_UP] - apart_s) > 2 * allowed_s(apart_s))


def _has_reported(record: SurveyState, mote: int, heard_s: float) -> bool:
    """Whether the flash that the record last met gave that report. A later visit may have broken off."""
    sortie = sortie_at(record.clocks.in_the_air_s, heard_s)
    return sortie is not None and record.devices.replaced_s.get(mote, 0) <= record.clocks.in_the_air_s[sortie]
