"""Deciding whether a mote may be told that the archive has its readings, after which it may erase them.

The archive may then have the only copy. So every such *notice* waits for two things (promise 3):

- The archive is not known to lack a flight, since the operator might then put a newer one in its place.
- The archive's own file has the readings. People copy that file without SQLite's log.

A mote that gets no notice keeps its readings, and lists them again to the next flight.
"""

from collections.abc import Callable

from frostline.drone.archive import Archive


class NoticeGate:
    """The one check before any notice of a flight. `is_stale` says whether the archive lacks a flight."""

    def __init__(self, archive: Archive, is_stale: Callable[[], bool]) -> None:
        self.held_up: set[int] = set()  # the motes that got no notice because of a reader of the archive
        self._archive = archive
        self._is_stale = is_stale

    def may_tell(self, mote: int) -> bool:
        """Whether the mote may now be told of all that is saved. Call this outside `Archive.saving`."""
        if self._is_stale():
            return False
        if not (is_in_the_file := self._archive.move_log_into_file()):
            self.held_up.add(mote)
        return is_in_the_file
