"""What a person needs besides a mote's id and metres: its longitude and latitude, and its name.

Inside the program a place is always metres east (x) and true north (y), and a mote is always its id.
"""

from typing import NamedTuple

from frostline.formats.origin import Origin

Point = tuple[float, float]


class Geography(NamedTuple):
    """Where a survey's metres lie on the Earth, and what its motes are called. Either may be unknown."""

    origin: Origin | None = None
    names: tuple[str, ...] = ()  # by mote. A mote past the end, or with an empty one, has no name

    def locate(self, x_m: float, y_m: float) -> Point | None:
        """Longitude and latitude, on WGS 84."""
        return self.origin.locate(x_m, y_m) if self.origin else None

    def place_text(self, x_m: float, y_m: float) -> str:
        """As in "46.80012° N, 10.75321° E", which is good to a metre, or else "(120, 45)" in metres."""
        if not self.origin:
            return f"({x_m:.0f}, {y_m:.0f})"
        longitude, latitude = self.origin.locate(x_m, y_m)
        return f"{abs(latitude):.5f}° {'S' if latitude < 0 else 'N'}, " + (
            f"{abs(longitude):.5f}° {'W' if longitude < 0 else 'E'}"
        )

    def name_of(self, mote: int) -> str | None:
        return self.names[mote] or None if mote < len(self.names) else None

    def title(self, mote: int) -> str:
        """Its name, or else one such as "mote-17" that no other mote has."""
        if name := self.name_of(mote):
            return name
        return f"mote-{mote}-unnamed" if f"mote-{mote}" in self.names else f"mote-{mote}"

    def label(self, mote: int) -> str:
        """As in "17 (HEF-1)", or else "17". Commands take the id, so it is always shown."""
        name = self.name_of(mote)
        return f"{mote} ({name})" if name else str(mote)

    def columns(self) -> list[str]:
        """Those that a table of motes gains, of `name`, `longitude` and `latitude`."""
        return [*(["name"] if self.names else []), *(["longitude", "latitude"] if self.origin else [])]

    def cells(self, mote: int, place_m: Point | None) -> list[object]:
        """A mote's values for `columns`."""
        degrees = self.locate(*place_m) if place_m else None
        return [
            *([self.name_of(mote)] if self.names else []),
            *(degrees or (None, None) if self.origin else ()),
        ]


UNKNOWN = Geography()
