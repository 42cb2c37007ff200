"""Holds a record to every rule, and says what was tested and what broke."""

from collections import Counter, defaultdict
from math import inf

from checks.history.history import History
from checks.history.record import WITNESSED
from checks.history.rules import RULES

_BREACHES_SHOWN = 4  # of each name


def judge(record):
    """By name: how many cases there were, and those that broke."""
    history, tested, breaches = History(record), Counter(), defaultdict(list)
    for rule in RULES:
        for name, holds, where in rule(history):
            tested[name] += 1
            if not holds:
                breaches[name].append(where)
    return tested, dict(breaches)


def report(record):
    """Whether every promise held."""
    history, (tested, breaches) = History(record), judge(record)
    faults = Counter(event["fault"] for event in history.of["fault"])
    print(
        f"{history.last_hour:.0f} hours, {len(history.readings)} readings,",
        f"{len(history.sealed_before(inf))} sealed, {len(history.launched)} flights,",
        f"{len(history.of['probe'])} probes. Faults: {dict(faults)}",
    )
    if wakings := sum(kill.get("wakings", 0) for kill in history.of["kill"]):
        waited_s = sum(kill.get("waited_s", 0) for kill in history.of["kill"]) * history.survey.speed
        print(f"A daemon that woke waited {waited_s / wakings:.2f} survey seconds for a core, on average.")
    if lag_s := sum(end.get("air_lag_s", 0) for end in history.of["end"]):
        print(f"A frame waited up to {lag_s * history.survey.speed:.0f} survey seconds for the air.")
    lines = (line for log in record.logs.values() for line in log.splitlines())
    for line, count in sorted(Counter(line for line in lines if line.startswith(WITNESSED)).items()):
        print(f"Reached {count:,} times: {line.removeprefix(WITNESSED)}.")
    for name, count in sorted(tested.items()):
        print(f"{count:>9,}  {name}")
    for name, cases in breaches.items():
        print(f"BREACH of {name}, {len(cases)} times:", *cases[:_BREACHES_SHOWN], sep="\n    ")
    if not breaches:
        print("No promise was broken.")
    return not breaches
