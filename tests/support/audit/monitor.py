"""A planted bug in which a mote lets go of what it must keep."""

from collections.abc import Callable
from typing import Any

from frostline.formats.survey import HOUR_S
from frostline.mote.mote import Mote


def letting_go(age_hours: float, pick: Callable[..., Any] = min) -> type[Mote]:
    """Motes that give each page a segment of its own, and erase it at that age."""

    class Forgetful(Mote):
        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            stream, add = self.state.store.pages, self.state.pages.add_share
            self.state.pages.add_share = lambda *share: stream.open_block(self.state.now_s) or add(*share)

        def handle_timer(self, clock_s: float) -> None:
            super().handle_timer(clock_s)
            stream, old_s = self.state.store.pages, self.state.now_s - age_hours * HOUR_S
            old = [one for one in stream.segments[1:-1] if one.stamp_s < old_s]
            if len(old) > 2 * (pick is max):
                stream.drop(pick(old, key=lambda one: one.number))

    return Forgetful
