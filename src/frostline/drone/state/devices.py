"""The drone's record of the flash and the board that answered for each mote, and of its refused readings.

A flash is known by its *life*, a random number that it draws at its first boot. A board is known by its
radio's hardware address (EUI-64). *News* is a change that must be saved.

Invariants:
- A flash counts for no time before the drone first met it (`replaced_s`), whatever it says itself.
- A refusal that a mote has reported is never forgotten, though the mote may merge or forget it.

In a merge of teams' archives, the findings and refusals are pooled. A mote's flash and board are those of its
likely last visit.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType

from frostline.drone.coverage import date_of
from frostline.drone.rival_boards import Sighting, pooled, renumbered
from frostline.drone.state.by_mote import bring_back, keep_highest
from frostline.mote.time.clock import LAST_S

Spell = tuple[int, int, int]  # of a mote's refusals: the first and the last by its clock, and their number


class Boards(NamedTuple):
    """The EUI-64s of the radios that have answered for one mote."""

    own: bytes = b""
    left: tuple[bytes, ...] = ()  # that it has had before, as after `--moved-to` of an earlier release
    other: bytes | None = None  # that of its last visit, if that board was not the mote
    is_awaited: bool = False  # another board has answered, and no flight has yet fetched all that it holds
    dismissal: bytes = b""  # the name of the last whose board a dated visit has read through


class Offered(NamedTuple):
    """The page up to which a mote has listed all its shares to the drone, and the time of that visit."""

    at_s: int  # by the drone's clock
    page: bytes


class Devices(Struct):
    """What the drone knows of each real device. Every table is by mote."""

    lives: dict[int, int] = {}  # the life of the flash that it was last met with
    replaced_s: dict[int, int] = {}  # when that flash was first met
    reflashed: set[int] = set()  # motes whose flash is not the first that they were met with
    newly_replaced: set[int] = set()  # motes that were found with another flash since a flight last landed
    untold_boots: dict[int, tuple[bytes, int]] = {}  # the mark of a boot that was told no time, and its visit
    behind_s: dict[int, int] = {}  # if it was `behind` at its last visit: since when it has lost nothing
    offered: dict[int, Offered] = {}  # only of motes that have held a page which could not seal
    twins: set[int] = set()  # motes that only relayed at their last visit, as another device had their id
    boards: dict[int, Boards] | UnsetType = UNSET  # a testbed has none, and its record leaves this out
    sightings: dict[int, list[Sighting]] = {}  # of other boards and flashes
    refusals: dict[int, list[Spell]] = {}  # in order
    awaited: dict[int, Spell] = {}  # refusals that a retry may undo. Their number is 0 once it has

    # Flashes

    def note_life(self, mote: int, life: int, now_s: float | None, is_another: bool = False) -> bool:
        """Record the flash that a visit has met, and return whether it is a new one.

        Even the first flash that the drone meets counts as new, since it may have replaced one that had
        voted. If `now_s` is None, the time is filled in once the drone's clock is trusted.
        """
        if is_news := is_another or self.lives.get(mote, 0) != life:
            self.reflashed.update({mote} & self.lives.keys())
            self.offered.pop(mote, None)
            self.lives[mote], self.replaced_s[mote] = life, LAST_S if now_s is None else date_of(now_s)
        return is_news

    def note_replaced(self, mote: int) -> None:
        self.newly_replaced.add(mote)

    def note_landing(self) -> None:
        self.newly_replaced = set()

    def note_untold_boots(self, boots: Mapping[int, tuple[bytes, int]]) -> None:
        self.untold_boots |= boots

    def note_behind(self, mote: int, horizon_s: int | None) -> None:
        """Record that the mote is `behind`, and has lost nothing only since `horizon_s`.

        None means that it has lost nothing of the window.
        """
        self.behind_s.pop(mote, None)
        if horizon_s is not None:
            self.behind_s[mote] = horizon_s

    def note_offered(self, mote: int, offered: Offered | None) -> None:
        self.offered.pop(mote, None)
        if offered:
            self.offered[mote] = offered

    def bring_back_to(self, now_s: float) -> None:
        bring_back(self.replaced_s, now_s)
        bring_back(self.behind_s, now_s)

    # Boards

    def boards_of(self, mote: int) -> Boards:
        return Boards() if self.boards is UNSET else self.boards.get(mote, Boards())

    def note_board(self, mote: int, eui64: bytes, is_another: bool) -> bool:
        """Record the board that a visit has met, and return whether that is news."""
        before = self.boards_of(mote)
        after = before._replace(
            other=eui64 if is_another else None, is_awaited=before.is_awaited or is_another
        )
        if eui64 and not is_another:
            after = after._replace(own=eui64, left=tuple(sorted({*before.left, before.own} - {eui64, b""})))
            after = after._replace(is_awaited=before.is_awaited and eui64 == before.own)  # or it moved there
        if after != before:
            self._put_boards(mote, after)
        return is_another or after != before

    def note_board_read(self, mote: int, dismissal: bytes, stays: bool) -> None:
        if self.boards is not UNSET:
            before = self.boards_of(mote)
            self.boards[mote] = before._replace(is_awaited=stays, dismissal=dismissal or before.dismissal)

    def _put_boards(self, mote: int, boards: Boards) -> None:
        self.boards = {} if self.boards is UNSET else self.boards
        self.boards[mote] = boards

    def note_sightings(self, mote: int, *sightings: Sighting) -> None:
        self.sightings[mote] = pooled([*self.sightings.get(mote, []), *sightings])

    def note_twin(self, mote: int, is_twin: bool) -> bool:
        """Record whether the mote only relays since another device has its id.

        Return whether that is news.
        """
        if is_news := is_twin != (mote in self.twins):
            self.twins ^= {mote}
        return is_news

    # Refusals

    def note_told_refusals(self, mote: int, told: list[Spell], visited_s: int) -> bool:
        """Record the readings that a mote reports having refused, and return whether that is news.

        Some refusals are final, and others wait for the sensor to try again. Those become final if the mote
        has forgotten them.
        """
        was = self.awaited.get(mote)
        has_news = self.note_refusals(mote, [one for one in told if one[2] > 0])
        now = next(((first_s, last_s, -count) for first_s, last_s, count in told if count < 0), None)
        reflashed_s = self.replaced_s.get(mote, 0) if mote in self.reflashed else 0
        has_forgotten = was and (0 < visited_s < was[0] or reflashed_s > was[1] + 60)
        if was and was[2] and has_forgotten and not (now and now[0] <= was[1]):
            self.note_refusals(mote, [was])
        if now := now or (was and (was[0], was[1], 0)):
            self.awaited[mote] = now
        return has_news or now != was

    def note_refusals(self, mote: int, told: Iterable[Spell]) -> bool:
        """Record a mote's final refusals of readings, and return whether any is news.

        The mote reports all that it remembers each time, and may have merged several intervals into one to
        save room.
        """
        known = before = self.refusals.get(mote, [])
        for first_s, last_s, count in told:
            within = [one for one in known if one[0] <= last_s and first_s <= one[1]]
            counted = sum(one[2] for one in within)
            if count > counted or first_s < within[0][0] or last_s > max(one[1] for one in within):
                ends_s = [first_s, last_s, *(at_s for one in within for at_s in one[:2])]
                merged = min(ends_s), max(ends_s), max(count, counted + 1)
                known = self.refusals[mote] = sorted({*known, merged}.difference(within))
        return known != before

    # Merging

    def renumber(self, numbers: Sequence[int]) -> None:
        """Give the flights their numbers in a merged archive, which `numbers` has by old number."""
        for sightings in self.sightings.values():
            sightings[:] = [renumbered(one, numbers) for one in sightings]

    def merge(self, teams: Sequence["Devices"], last_to_meet: Mapping[int, "Devices"]) -> None:
        """Pool the teams' records of devices.

        `last_to_meet` gives, for each mote, the team whose visit to it was likely the last.
        """
        for team in teams:
            keep_highest(self.replaced_s, team.replaced_s)
            keep_highest(self.behind_s, team.behind_s)
            self.newly_replaced |= team.newly_replaced
            self.reflashed |= team.reflashed
            for mote, sightings in team.sightings.items():
                self.note_sightings(mote, *sightings)
            for mote, spells in team.refusals.items():
                self.note_refusals(mote, spells)
            for mote, spell in team.awaited.items():
                self.awaited[mote] = max(
                    spell, self.awaited.get(mote, spell), key=lambda one: (one[1], -one[2])
                )
        for mote, last in last_to_meet.items():
            self._merge_device(mote, teams, last)

    def _merge_device(self, mote: int, teams: Sequence["Devices"], last: "Devices") -> None:
        if len({team.lives[mote] for team in teams if mote in team.lives}) > 1:
            self.reflashed.add(mote)
        if mote in last.lives:
            self.lives[mote] = last.lives[mote]
        if mote in self.replaced_s and mote not in self.reflashed:  # so all have met the same flash
            self.replaced_s[mote] = min(team.replaced_s[mote] for team in teams if mote in team.replaced_s)
        self.note_twin(mote, mote in last.twins)
        self.note_offered(mote, last.offered.get(mote))
        if last.boards is not UNSET and mote in last.boards:
            every = [team.boards_of(mote) for team in teams]
            left = {board for one in every for board in (one.own, *one.left)} - {last.boards[mote].own, b""}
            is_awaited = any(one.is_awaited for one in every)
            self._put_boards(
                mote, last.boards[mote]._replace(left=tuple(sorted(left)), is_awaited=is_awaited)
            )
