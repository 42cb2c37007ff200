"""How each state of a mote is drawn, on the report's map and on the live page's."""

from frostline.assessment.states import MoteState
from frostline.report.basin_map import Style
from frostline.report.charts import BLUE, GREY, ORANGE, PALE, PURPLE, RED, TEAL

DEAD = Style(MoteState.DEAD, "#4a5563", "cross")
STATES = (
    Style(MoteState.IDLE, PALE, "speck"),
    Style(MoteState.SEALED, BLUE),
    Style(MoteState.LACKING, "#8c564b", "diamond"),
    Style(MoteState.PENDING, "#f0a63a"),
    Style(MoteState.LATE, RED, "diamond"),
    Style(MoteState.CUT_OFF, PURPLE, "ring"),
    Style(MoteState.DOWN, GREY, "ring"),
    DEAD,
)
VISITS = {
    "unvisited": Style("not pulled", PALE, "speck"),
    "current": Style("pulled", TEAL),
    "behind": Style("behind", ORANGE, "diamond"),
    "silent": DEAD._replace(label="silent"),
    "retired": Style("retired", GREY, "ring"),
}
_NEWLY_MET = Style("newly met", BLUE)
VISIT_STYLES = *VISITS.values(), _NEWLY_MET


def style_of_visit(state: str | None, is_newly_met: bool) -> Style:
    """The colour and symbol for a mote in this `state` at its last visit.

    A mote is `behind` for a window after the drone first meets it, so that case is not drawn as a warning.
    """
    return _NEWLY_MET if is_newly_met else VISITS[state or "unvisited"]
