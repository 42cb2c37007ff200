"""The readings that are missing, by mote. The headline, each panel, the reports and the metrics all ask here.

The testbed's ledger knows every offer, so a run is judged by that. A real survey is judged by what its motes'
numbers and reports prove (drone/archive/sources.py).

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Literal, NamedTuple

from frostline.assessment.archive_view import ArchiveView
from frostline.assessment.states import Fate
from frostline.drone.numbered import Span

if TYPE_CHECKING:  # it needs the testbed, and a real survey has none
    from frostline.assessment.mesh_view import MeshView

_MISSING = "The numbers of the mote's other readings show that it took them."
_UNRELAYED = (
    "The gateways brought later ones, but not these. A flight brings those that the motes still keep."
)
_REFUSED = "The mote did not take them, and no verdict counts them."


class Loss(NamedTuple):
    """Readings of one mote that the archive lacks, and that are not simply waiting for a flight."""

    mote: int
    kind: Literal["lost", "missing", "refused"]  # only the testbed says "lost", for any cause
    readings: int
    label: str
    remark: str
    spans_s: Sequence[Span] = ()  # in which the mote took or refused them, by the archive
    is_least: bool = False  # there may be more


def losses_in(mesh: "MeshView | None", archive: ArchiveView | None) -> list[Loss]:
    if mesh:
        counts = Counter((row.mote, fate) for row, fate in mesh.ledger if fate.is_missing)
        in_order = sorted(counts, key=lambda key: (list(Fate).index(key[1]), key[0]))
        return [Loss(mote, "lost", counts[mote, fate], fate.label, fate.remark) for mote, fate in in_order]
    found = []
    for mote, account in archive.accounts.items() if archive else ():
        if holes := account.holes:
            count, spans_s = sum(one.readings for one in holes), [one[:2] for one in holes]
            is_least = any(one.is_least for one in holes)
            found.append(Loss(mote, "missing", count, "Missing", _MISSING, spans_s, is_least))
        if holes := account.unrelayed:
            count, spans_s = sum(one.readings for one in holes), [one[:2] for one in holes]
            is_least = any(one.is_least for one in holes)
            found.append(Loss(mote, "missing", count, "Not relayed", _UNRELAYED, spans_s, is_least))
        if refusals := [*account.refusals, *account.unreported]:
            count, spans_s = sum(one.readings for one in refusals), [one[:2] for one in refusals]
            found.append(Loss(mote, "refused", count, "Refused", _REFUSED, spans_s, bool(account.unreported)))
    return found
