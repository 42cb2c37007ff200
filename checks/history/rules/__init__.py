"""Each rule yields its cases: a name that starts with the promise's id, whether it holds, and where."""

from checks.history.rules import (
    archive,
    budgets,
    flying,
    keeping,
    quorums,
    readings,
    sealing,
    sources,
    values,
)

_SUBJECTS = readings, values, archive, sources, keeping, flying, quorums, sealing, budgets
RULES = [rule for subject in _SUBJECTS for rule in subject.RULES]
