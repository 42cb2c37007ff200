"""`--follow`: watches a logger's growing file, and gives each new row to the mote or says why it cannot.

The file is read whatever the mote does. A row is kept here from when it is read until it has sealed, so it
can be offered again though its file is gone.
"""

import time
from collections import Counter, OrderedDict
from contextlib import closing, suppress
from itertools import chain, count
from math import inf
from pathlib import Path
from typing import NoReturn

from frostline.cli.logger_file import REPLACED, LoggerFile, Offers, Source, tell
from frostline.cli.logger_turns import NotItsTurn
from frostline.cli.options import print_result
from frostline.errors import UserError
from frostline.inputs.loggers.followed import Followed, Part

_LOOK_EVERY_S = 0.5
_ASK_EVERY_LOOKS = 10  # for the oldest pending reading's fate, while no row comes
_OFFER_EVERY_LOOKS = 60  # at least, while the mote has no room
_FINAL = "sealed", "fetched"  # the fates after which a row is never offered again
_BUSY_S_MAX = 1.0  # between two looks, unless one reply takes longer


class Follower:
    """The loop that follows one file. Each unsealed row is either due to be offered, pending or expired."""

    def __init__(self, file: LoggerFile, source: Source, as_json: bool) -> None:
        self._file, self._source, self._as_json = file, source, as_json
        self._path: Path = file.path
        self._taken, self._offers = file.taken, Offers(source, file.taken)
        self._unsealed: dict[bytes, Part] = {}
        self._counts: Counter[Part] = Counter()  # of those
        self._due: OrderedDict[bytes, bool] = OrderedDict()  # and whether each ends a new row
        self._expired: list[bytes] = []  # until seals show that they would not expire again
        self._trouble = ""

    def describe(self) -> str:
        if not self._unsealed:
            return "every row that was read had sealed"
        lacking = len(self._due) + len(self._expired)
        return f"{lacking:,} readings were yet to be taken, and {len(self._unsealed) - lacking:,} to seal"

    def run(self) -> NoReturn:
        followed = Followed(self._path, self._file.read, tell, self._file.note)
        with closing(followed):
            for look in count():
                self._read(followed)
                followed.note(+self._counts)
                is_time = look % _ASK_EVERY_LOOKS == 0 or self._due
                has_room = (is_time and self._settle()) or not self._offers.is_full
                if has_room or isinstance(self._offers.failure, NotItsTurn) or look % _OFFER_EVERY_LOOKS == 0:
                    self._offer()
                if self._trouble != self._taken.trouble:
                    tell(self._taken.trouble)
                    self._trouble = self._taken.trouble
                if not self._due or self._offers.failure:
                    time.sleep(_LOOK_EVERY_S)
        raise AssertionError

    def _read(self, followed: Followed) -> None:
        for part, row in sorted(followed.look(), key=lambda found: found[1].time.timestamp()):
            self._taken.claim(row.payloads)
            for payload in row.payloads:
                if earlier := self._unsealed.get(payload):
                    self._counts[earlier] -= 1
                else:
                    self._due[payload] = payload == row.payloads[-1]
                self._unsealed[payload] = part
                self._counts[part] += 1

    def _settle(self) -> bool:
        """Ask the mote about its pending readings, and return whether any has ceased to be pending."""
        fates: Counter[str] = Counter()
        until_s = time.monotonic() + _BUSY_S_MAX
        with suppress(UserError, *self._source.failures):
            newest = self._taken.newest_sealed(self._source.wait) if self._expired else ()
            for payload, state in chain(newest, self._taken.settled(self._source.wait)):
                fates[state] += 1
                if state in _FINAL:
                    self._forget(payload)
                elif state == "expired":
                    self._expired.append(payload)
                else:
                    self._due[payload] = False
                if time.monotonic() > until_s:
                    break
        of = f"readings of {self._path.name} on mote {self._source.mote}"
        if lost := fates.total() - fates["sealed"] - fates["fetched"] - fates["expired"]:
            tell(f"{lost:,} {of} were lost before they sealed, so they are offered again")
        if fates["expired"]:
            tell(f"{fates['expired']:,} {of} expired, and are offered again once others seal")
        if fates["sealed"]:
            self._due |= dict.fromkeys(self._expired, False)
            self._expired = []
        return bool(fates)

    def _fate_of(self, reading: str) -> str:
        try:
            return self._source.wait(reading, 0)
        except self._source.failures:
            raise
        except UserError:  # its mote cannot tell now, as while its flash fails, so it is asked again
            return "pending"

    def _forget(self, payload: bytes) -> None:
        self._counts[part := self._unsealed.pop(payload)] -= 1
        if not self._counts[part]:
            del self._counts[part]

    def _offer(self) -> None:
        new, replaced, until_s = 0, 0, time.monotonic() + _BUSY_S_MAX
        try:
            if self._due:
                self._source.require_the_same()
            while self._due:
                payload, ends_a_row = next(iter(self._due.items()))
                self._taken.check([payload], self._fate_of)
                if not (known := self._taken.get(payload)) and self._taken.is_replaced(payload):
                    self._forget(payload)
                    replaced += 1
                elif not known:
                    self._offers.offer(payload, inf)
                    new += ends_a_row
                elif known[1] in _FINAL:
                    self._forget(payload)
                del self._due[payload]
                if time.monotonic() > until_s:
                    break
        except self._source.failures as error:
            self._offers.failure = error
            self._offers.tell_of_a_wait(f"mote {self._source.mote} has {len(self._due):,} readings to take")
        if replaced:
            tell(f"{replaced:,} lost readings of {self._path.name} {REPLACED}")
        if new:
            line = f"mote {self._source.mote} took {new:,} more of the rows of {self._path.name}"
            print_result({"new": new}, [line], self._as_json)
