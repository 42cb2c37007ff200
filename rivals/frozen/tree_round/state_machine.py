"""A state machine that is driven by one table, and the diagram of such a table.

A table gives, for each state, the triggers that may occur in it and the state to which each leads. Its first
state is the initial one. `round/states.py` is an example.
"""

from collections.abc import Mapping
from enum import Enum
from typing import Generic, TypeVar

State = TypeVar("State", bound=Enum)
Trigger = TypeVar("Trigger", bound=Enum)


class IllegalTransition(Exception):
    """A defect in the mote's own code. No frame from a neighbour, however wrong, may cause one."""


class StateMachine(Generic[State, Trigger]):
    """The current state, which changes only as the table allows."""

    def __init__(self, table: Mapping[State, Mapping[Trigger, State]]) -> None:
        self._table = table
        self.state = next(iter(table))

    def fire(self, trigger: Trigger) -> None:
        following = self._table[self.state].get(trigger)
        if following is None:
            raise IllegalTransition(f"{trigger.name} cannot occur in {self.state.name}")
        self.state = following


def mermaid(table: Mapping[State, Mapping[Trigger, State]]) -> str:
    """The table as a Mermaid state diagram. Triggers that join the same two states share an arrow."""
    lines = ["stateDiagram-v2", f"    [*] --> {next(iter(table)).name}"]
    for state, transitions in table.items():
        labels: dict[State, list[str]] = {}
        for trigger, following in transitions.items():
            labels.setdefault(following, []).append(trigger.name.lower().replace("_", " "))
        for following, names in labels.items():
            lines.append(f"    {state.name} --> {following.name}: {', '.join(names)}")
    return "\n".join(lines)
