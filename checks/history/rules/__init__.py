"""Each rule yields its cases: a name that starts with the promise's id, whether it holds, and where."""

from checks.history.rules import archive, budgets, quorums, readings, sealing, values

RULES = [rule for subject in (readings, values, archive, quorums, sealing, budgets) for rule in subject.RULES]
