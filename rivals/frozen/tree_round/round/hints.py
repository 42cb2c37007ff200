"""Resuming after a boot, on a radio that sleeps.

There, finding the neighbours and their time again costs as much as six usual hours. But a mote's clock runs
on through a crash. So after each round it notes its mesh time, its links and the next round on flash.

The note is a *hint*. The flash may have been rolled back and the clock may have jumped, so the link layer
tests it against the neighbours, and searches if they do not bear it out. A hint decides only when and whom
the mote calls. Nothing that it votes for or tells the drone rests on one.
"""

from contextlib import suppress

from frostline.formats.hint import Hint
from frostline.formats.malformed import Malformed
from frostline.formats.records import RECORDS, HintRecord
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.round.election import RootElection
from frostline.mote.state import State

_NO_HINT = HintRecord(())
_HINT_BYTES_MAX = 200
_BEST_FOR_AN_ORPHAN = 2  # neighbours, against which a mote that had lost all its peers tests its time


class Hints:
    """Writes a mote's hint, and hands its parts back after a boot."""

    def __init__(self, store: State, radio: Transceiver, election: RootElection) -> None:
        self._store = store
        self._radio = radio
        self._election = election
        self._saved: Hint | None = None  # as it is on flash, but for the links and the load

    def resume(self) -> bool:
        """Call this before the link layer starts. Return whether there is a hint that it will go by."""
        try:
            hint = Hint.unpack(self._store.hint or _NO_HINT, self._radio.layer.hint_fields)
        except Malformed:
            return False
        self._saved = _gist(hint)
        peers = [link.mote for link in hint.links if link.was_peer]
        testers = peers or [link.mote for link in hint.links[:_BEST_FOR_AN_ORPHAN]]
        if not testers or not self._radio.layer.resume_time(hint.time, testers):
            return False
        self._radio.layer.air_bytes = float(hint.round.air_bytes)
        self._radio.neighbours.recall(hint.links)
        self._election.recall(hint.round, hint.decision, set(peers))
        return True

    def save(self) -> None:
        """Write a hint if the time or the next round has changed, which is about once a round.

        A mote that has lost the time withdraws its hint.
        """
        time = self._radio.layer.time_hint()
        decision = self._election.last_decision
        hint = Hint(time, self._election.hint(), decision, []) if time and decision else None
        gist = _gist(hint) if hint else None
        if gist != self._saved:
            with suppress(OSError):
                self._store.write(self._with_links(hint) if hint else _NO_HINT)
                self._saved = gist

    def _with_links(self, hint: Hint) -> HintRecord:
        """As many of the best as a record has room for."""
        links = self._radio.neighbours.hints(sorted(self._election.peers))
        for count in range(len(links), 0, -1):
            record = hint._replace(links=links[:count]).pack()
            if len(RECORDS.pack(record)) <= _HINT_BYTES_MAX:
                return record
        return _NO_HINT


def _gist(hint: Hint) -> Hint:
    """Without what changes at every exchange."""
    decision = hint.decision._replace(accepted=0, children=())
    return Hint(hint.time, hint.round._replace(air_bytes=0), decision, [])
