"""When the machine could not keep up. Lag is how long a frame, a timer or a fault waited for a processor."""

from frostline.formats.survey import HOUR_S

NOTABLE_S = 30.0  # about half of a mote's patience with a silent neighbour
_ONE_SPELL_S = 300.0  # lags this close together are told as one


class Lag:
    """The longest wait of a run, its spells of notable waits, and the datagrams that it dropped."""

    def __init__(self) -> None:
        self.worst_s = 0.0
        self.dropped = 0
        self._spells: list[tuple[float, float, float]] = []  # from, until, worst

    def note(self, now_s: float, late_s: float) -> None:
        self.worst_s = max(self.worst_s, late_s)
        if late_s < NOTABLE_S:
            return
        from_s = max(now_s - late_s, 0.0)
        while self._spells and from_s - self._spells[-1][1] < _ONE_SPELL_S:
            earlier_s, _, worst_s = self._spells.pop()
            from_s = min(from_s, earlier_s)
            late_s = max(late_s, worst_s)
        self._spells.append((from_s, now_s, late_s))

    def spells(self) -> list[dict[str, float]]:
        """For run.json, with `at` and `until` in survey hours."""
        return [
            {"at": round(from_s / HOUR_S, 3), "until": round(until_s / HOUR_S, 3), "lag_s": round(worst_s, 1)}
            for from_s, until_s, worst_s in self._spells
        ]

    def warning(self, who: str = "this machine") -> str | None:
        troubles = []
        if spells := self.spells():
            when = ", ".join(f"{spell['at']:.2f}-{spell['until']:.2f}" for spell in spells[:3])
            more = f" and {len(spells) - 3} more times" if len(spells) > 3 else ""
            troubles.append(f"lagged by up to {self.worst_s:.0f} survey seconds, at hours {when}{more}")
        if self.dropped:
            troubles.append(f"dropped {self.dropped:,} datagrams")
        if not troubles:
            return None
        return f"{who} {' and '.join(troubles)}; seals may be late, so try a larger --hour-seconds"
