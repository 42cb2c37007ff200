"""A mote's count of the readings that it has refused, so that no gap in its series passes for a quiet spell.

Refusals that follow each other closely make one *spell*. When there are too many spells the two nearest
become one, so a spell only ever grows, and every refusal since the flash was blank lies within one. The drone
is told them all at each visit. So nothing has to be acknowledged, and a flight that is lost loses nothing.
"""

from frostline.formats.limits import HOUR_S
from frostline.formats.refusals import SPELLS_MAX
from frostline.mote.time.clock import LAST_S

_APART_S = HOUR_S + HOUR_S // 2  # so that a sensor which offers once an hour makes one spell


def with_refusal(
    spells: list[tuple[int, int, int]], at_s: float, within_s: float = 0
) -> list[tuple[int, int, int]]:
    """The time is the one that the reading would have had, so a wrong clock can make it any.

    A reading that may have waited was offered then, or up to `within_s` later.
    """
    first_s, last_s = [int(min(max(end_s, 0), LAST_S)) for end_s in (at_s, at_s + within_s)]
    spells = sorted(spells + [(first_s, last_s, 1)])
    while len(spells) > 1:
        apart_s, place = min([(spells[at + 1][0] - spells[at][1], at) for at in range(len(spells) - 1)])
        if apart_s > _APART_S and len(spells) <= SPELLS_MAX:
            break
        one, other = spells[place], spells.pop(place + 1)
        spells[place] = one[0], max(one[1], other[1]), one[2] + other[2]
    return spells
