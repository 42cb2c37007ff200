"""What `status` and `report` say of a survey's office and its gateways."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from frostline.assessment.view import View
from frostline.assessment.wording import counted
from frostline.formats.survey import HOUR_S

_NEWEST_MAX = 5  # of the motes and stations whose values are listed
_VALUES_MAX = 6


def office_facts(view: View) -> dict[str, Any]:
    """The office's part of `status --json`, which is empty for a survey that has no office."""
    if not (office := view.office):
        return {}
    motes = zip(office.states, office.heard_at, strict=True)
    facts = {
        "is_running": office.is_running,
        "known_as_of": office.known_at,
        "is_sealing": office.is_sealing,
        "gateways": [one._asdict() for one in office.gateways],
        "motes": [{"mote": mote, "state": state, "heard_at": at} for mote, (state, at) in enumerate(motes)],
        "silences": [one._asdict() for one in office.silent],
        "publishing": [one._asdict() for one in office.publishing],
        "newest": [one._asdict() for one in view.newest_values],
    }
    return {"office": facts}


def office_lines(view: View) -> Iterator[str]:
    if not (office := view.office):
        return
    when, counts = view.calendar.when, Counter(office.states)
    news = "no round yet" if office.known_at is None else f"its latest round was at {when(office.known_at)}"
    states = ", ".join(f"{counts[one]:,} {one}" for one in ("heard", "silent", "unknown") if counts[one])
    sealing = {True: "yes", False: "no", None: "not known"}[office.is_sealing]
    yield f"office: {news}; motes: {states}; sealing: {sealing}"
    for one in office.gateways:
        called = "has never called" if one.called_at is None else f"last called at {when(one.called_at)}"
        waiting = f", with {counted(one.waiting_bytes, 'byte')} still to send" * bool(one.waiting_bytes)
        yield f"gateway {view.geography.label(one.mote)}: {called}{waiting}"
    for sink in office.publishing:
        yield f"{sink.name}: {sink.summary()}"
    for newest in view.newest_values[:_NEWEST_MAX]:
        values = [f"{channel} {value}" for channel, value in newest.as_text().items()]
        values[_VALUES_MAX:] = ["…"] * (len(values) > _VALUES_MAX)
        age = "of unknown age" if newest.age_s is None else f"{newest.age_s / HOUR_S:,.1f} hours old"
        whose = newest.station or f"mote {view.geography.label(newest.mote)}"
        yield f"newest of {whose}, {age}: {', '.join(values)}"
