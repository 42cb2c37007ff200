"""Converting the *survey state* (what the drone remembers between flights) to and from its stored form.

That is one flat object, with the fields of all the state's parts. `flattened` and `unflattened` are msgspec's
hooks, for any message or event that contains a state.
"""

from collections import defaultdict
from typing import Any

import msgspec

from frostline.drone.state.clocks import Clocks
from frostline.drone.state.deadline import Deadline
from frostline.drone.state.devices import Devices
from frostline.drone.state.facts import Facts
from frostline.drone.state.keys import Keys
from frostline.drone.state.members import Members
from frostline.drone.state.sizings import Sizings
from frostline.drone.state.staleness import Staleness
from frostline.drone.state.survey_state import SurveyState


def flattened(state: object) -> dict[str, Any]:
    """The state's fields by their stored names. Sets are sorted, so that equal states give equal bytes."""
    if not isinstance(state, SurveyState):
        raise NotImplementedError(f"cannot encode a {type(state).__name__}")
    return {
        name: sorted(value) if isinstance(value, set) else value
        for subject in state.subjects
        for name, value in zip(
            subject.__struct_encode_fields__, msgspec.structs.astuple(subject), strict=True
        )
        if value is not msgspec.UNSET
    }


def unflattened(_: type, stored: object) -> SurveyState:
    """The state that decoded JSON or MessagePack stands for. Raises `msgspec.ValidationError`."""
    fields = msgspec.convert(stored, dict[str, Any])
    if "unnamed_visits_s" not in fields:
        fields = fields | _unnamed_visits(msgspec.convert(fields, _VisitsByTime, str_keys=True))
    kinds = tuple[Members, Keys, Clocks, Devices, Staleness, Deadline, Facts, Sizings]
    return SurveyState(*msgspec.convert([fields] * len(SurveyState.__slots__), kinds, str_keys=True))


class _VisitsByTime(msgspec.Struct):
    """What release 0.5.0 and earlier kept of their visits, which had no names. Each table is by mote."""

    set_s: dict[int, int] = {}
    last_sent: dict[int, list[tuple[int, int]]] = {}  # each a sortie, and a time that it sent
    before_recovery_s: dict[int, int] = {}
    unsent_s: dict[int, list[tuple[int, int]]] = {}  # spans of time, each of which ends in a missed visit
    missed_visits_s: set[int] = set()


def _unnamed_visits(old: _VisitsByTime) -> dict[str, Any]:
    """Convert an earlier release's record of its visits to today's fields."""
    sent = ((mote, at_s) for mote, pairs in old.last_sent.items() for _, at_s in pairs)
    own_s = defaultdict(list)
    for mote, at_s in sorted({*old.set_s.items(), *old.before_recovery_s.items(), *sent}):
        own_s[mote].append(at_s)
    missed_s = {mote: spans[-1][1] for mote, spans in old.unsent_s.items() if spans}
    return {
        "unnamed_visits_s": dict(own_s),
        "yet_to_name": list(own_s),
        "missed_unnamed_s": missed_s if old.missed_visits_s else {},
        "missed_visits_s": old.missed_visits_s.difference(missed_s.values()),
        "reported": {mote: str(at_s) for mote, at_s in missed_s.items()},
    }


def to_json(state: SurveyState) -> bytes:
    return msgspec.json.encode(flattened(state))


def from_json(text: str | bytes) -> SurveyState:
    """Parse a survey state from JSON. Raises `msgspec.DecodeError` if the text is not one."""
    return unflattened(SurveyState, msgspec.json.decode(text))
