"""What a checker says of one promise: breaches, the figures behind its margin, and remarks."""

from dataclasses import dataclass, field
from typing import Literal

PromiseVerdict = Literal["kept", "BREACHED", "untested"]


@dataclass
class Finding:
    """What a checker has found of one promise.

    `margin` stays empty if the run gave the promise no test, which is not the same as keeping it.
    """

    promise: str
    title: str
    margin: str = ""
    breaches: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=dict)
    sources: list[dict[str, int]] = field(default_factory=list)  # what each offered, and what came of that

    @property
    def verdict(self) -> PromiseVerdict:
        return "BREACHED" if self.breaches else "kept" if self.margin else "untested"

    def breach(self, what: str, cases: list[str]) -> None:
        """Record one breach for all these cases, if there are any."""
        if cases:
            more = f" (and {len(cases) - 1:,} more)" if len(cases) > 1 else ""
            self.breaches.append(f"{what}: {cases[0]}{more}")

    def count(self, figure: str, amount: float = 1) -> None:
        self.figures[figure] = self.figures.get(figure, 0) + amount

    def least(self, figure: str, value: float) -> None:
        self.figures[figure] = min(self.figures.get(figure, value), value)

    def most(self, figure: str, value: float) -> None:
        self.figures[figure] = max(self.figures.get(figure, value), value)
