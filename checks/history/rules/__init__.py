"""Each rule yields its cases: a name that starts with the promise's id, whether it holds, and where."""

from checks.history.rules import (
    alarms,
    archive,
    budgets,
    changes,
    costs,
    flying,
    held,
    keeping,
    office,
    quorums,
    readings,
    room,
    sealing,
    sources,
    times,
    values,
)

_SUBJECTS = (
    readings,
    room,
    held,
    office,
    values,
    times,
    archive,
    alarms,
    sources,
    keeping,
    flying,
    changes,
    quorums,
    sealing,
    costs,
    budgets,
)
RULES = [rule for subject in _SUBJECTS for rule in subject.RULES]
