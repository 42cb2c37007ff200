"""Searching: the strobe that is addressed to anyone. search.py says when one is due, and how long it is."""

from frostline.formats.cc2420 import DRONE_CHANNEL, TICKS_PER_S, air_s
from frostline.formats.frames import HELLO_ALL, Hello, pack_frame
from frostline.mote.link.layer import LinkContext, Steps
from frostline.mote.link.orders import (
    SAMPLE_TICKS,
    Listen,
    Send,
    air_ticks,
)
from frostline.rivals.rendezvous.caller import LEAD, SILENT_FAILURES
from frostline.rivals.rendezvous.exchange import DRONE_DUE
from frostline.rivals.rendezvous.header import (
    ANYONE,
    ANYONE_AHEAD,
    LinkHeader,
)
from frostline.rivals.rendezvous.listener import Listener
from frostline.rivals.rendezvous.schedule import STANDBY, STANDBY_PERIOD
from frostline.rivals.rendezvous.search import (
    AIMED_FOR,
    ANNOUNCEMENT_COPIES,
    SEARCH_COPIES,
    SEARCH_TONE,
)
from frostline.rivals.rendezvous.timekeeper import CALL_BACK


class Searcher(Listener):
    """Sends searches and announcements."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self._is_member = context.is_member

    def _silent(self, failures: int = SILENT_FAILURES) -> list[int]:
        """Members of the roster that it had a sound link to, and cannot reach."""
        links = self._neighbours.table
        silent = [mote for mote in links if self.failures(mote) >= failures]
        return [mote for mote in silent if self._neighbours.is_sound(mote) and self._is_member(mote)]

    @property
    def _needs_sweep(self) -> bool:
        return self.time.is_lost and not self.jumps.is_dense

    def _search(self) -> Steps:
        searches = self._searches
        silent = self._silent()
        if any(peer.is_lost for peer in self.contacts.values()):
            searches.note_company(self.now)
        ages = {mote: abs(self.now - self.contacts[mote].failed_at) for mote in silent}
        hoped = len(silent) if self._neighbours.usable() else 1
        youngest = min(ages.values(), default=0)
        length = searches.length(self.now, self._needs_sweep, hoped, youngest, self._is_alone)
        if not length or self.jumps.is_unsteady or not self._can_search:
            searches.done(self.now, 0)
            return
        if not self._is_booting and length < STANDBY_PERIOD:
            earliest = self.now + LEAD
            if silent and searches.is_aimed:  # near the instant at which one of them used to sample
                mote = self._rng.choice([mote for mote in silent if ages[mote] < AIMED_FOR])
                peer = self.contacts[mote]
                phase = peer.slot.phase(STANDBY) - round(peer.offset) - length // 2
                phase += searches.likely_offset()
            else:
                phase = searches.covered
            starts = int(self.time.next_tick(phase, STANDBY_PERIOD, earliest)) - LEAD
            while 0 < starts - self.now <= STANDBY_PERIOD:
                yield from self._sleep(starts, True)
                if abs(self.now - self.drone_sampled_at) >= DRONE_DUE:
                    break
        result = yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "discovery")
        self.drone_sampled_at = self.now
        if result.sensed >= 0:
            searches.defer(self.now)
            return
        copies = ANNOUNCEMENT_COPIES if self._is_booting else SEARCH_COPIES
        report = self._report() if searches.is_reporting else []
        searches.done(self.now, length)
        self._update_level()
        yield from self._strobe(length, copies, report)

    def _ask_for_dense_sampling(self) -> Steps:
        """Any header of an unsteady mote asks for it. Only a sweep reaches those who have not yet begun."""
        peers = [self._contact(mote) for mote in self._neighbours.worth_calling()]
        self.jumps.note_request(self.now)
        if self._can_search and 2 * sum([peer.failures > 0 for peer in peers]) >= len(peers):
            yield from self._strobe(STANDBY_PERIOD, SEARCH_COPIES, [])
        for peer in peers:
            self._call_later(peer, self._rng.randrange(CALL_BACK))

    @property
    def _can_search(self) -> bool:
        return self._budget.bulk_left() >= self._budget.backbone_frames / 2

    def _strobe(self, length: int, copies: int, report: list[bytes]) -> Steps:
        """It goes on through a jump of the clock."""
        while length > 0 and self._budget.frames_left() >= copies:
            began = self.now
            yield self._call_anyone(min(length, SEARCH_TONE), copies, report)
            yield Listen(DRONE_CHANNEL, SAMPLE_TICKS, SAMPLE_TICKS, "discovery")
            self.drone_sampled_at = self.now
            length -= self.now - began if 0 < self.now - began < 2 * SEARCH_TONE else SEARCH_TONE

    def _report(self) -> list[bytes]:
        links, is_all = self._neighbours.links_to_tell()
        return [pack_frame(self.mesh_key, self._mote, 0, Hello(HELLO_ALL if is_all else 0, 0, links))]

    def _call_anyone(self, tone: int, copies: int, report: list[bytes]) -> Send:
        frames = []
        for copy in range(copies):
            header = LinkHeader()
            header.train_frames = copies
            each = air_s(header.size) * TICKS_PER_S
            header.train_ticks = int((copies - copy - 1) * each) + sum([air_ticks(len(f)) for f in report])
            self.stamp(header, tone + copy * each)
            if self.next_key and copy % 2:  # the mesh may have changed over, and have no reason to call it
                frames.append(header.pack(self.next_key, self._mote, ANYONE_AHEAD))
            else:
                frames.append(header.pack(self.mesh_key, self._mote, ANYONE))
        return Send(DRONE_CHANNEL, tone, frames + report, "discovery")
