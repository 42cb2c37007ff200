"""A mote with thin shares, and the choice between it and the other."""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from random import Random

from frostline.formats import frames
from frostline.formats.frames import Decision, SubtreeReport, TreeBeacon
from frostline.formats.survey import MoteConfig
from frostline.mote.disseminate.thin import Thin
from frostline.mote.events import Telemetry
from frostline.mote.mote import Mote, Node
from frostline.mote.ports import Flash
from frostline.mote.protocols import DEFAULT_PROTOCOL, THIN, room_of
from frostline.mote.round.flash_room import FlashRoom
from frostline.mote.round.root import Root, SealRule
from frostline.mote.round.round import Round
from frostline.mote.round.thin_root import ThinRoot
from frostline.mote.storage.flash import succeeds
from frostline.thin.participant import ThinParticipant, Votes
from frostline.thin.refill import Refill
from frostline.thin.source import Source
from frostline.thin.state import Standing, State
from frostline.thin.visit import PageServer, PageView

_USUAL_HOURS = 2  # of traffic, which a round may take on when there is nothing to spare


class ThinMote(Node):
    def __init__(
        self, config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str = THIN
    ) -> None:
        shape, telemetry = Thin.shape(config), Telemetry()
        self.state = state = State(config, flash, room_of(config), clock_s, telemetry)
        super().__init__(config, shape, state, telemetry)
        standing = Standing(config, state, telemetry)
        self._parts = parts = self._connect(standing, Thin, rng)
        self.source = source = Source(config, state, rng, telemetry)
        self.notices = source.notices
        self._votes = Votes()
        self._failures_made_good = 0
        self._join(parts, source, self._new_round)
        announce = partial(self._discovery.say_hello, 2, frames.HELLO_REPAIRED)
        self._refill = refill = Refill(config, state, self._timers, self.radio, telemetry, announce)
        self._handlers |= {
            frames.SummaryRequest: refill.on_summary_request,
            frames.Summary: refill.on_summary,
            frames.CopyRequest: refill.on_copy_request,
            frames.Copy: refill.on_copy,
        }
        take_part = self._roster_gossip.take_part
        view = PageView(shape, state, parts.roster, source, self.keys, self.radio, take_part, telemetry)
        self._boot(view, PageServer(config.own_key, view, rng), rng, clock_s)

    def submit_reading(
        self, payload: bytes, clock_s: float, ago_s: float = 0.0, will_retry: bool = False
    ) -> str:
        """It was offered `ago_s` before that."""
        self._read_clock(clock_s)
        try:
            return self.source.accept(payload, ago_s, will_retry)
        finally:
            self._finish_call()

    def doubt_clock(self) -> None:
        """The host may have set it wrong. Readings are marked until the drone has set it."""
        self.clock.is_in_doubt = True
        self.source.stamps.end_run()
        succeeds(self.state.save_setting, tries=1)  # or else a heartbeat does

    def _new_round(self, beacon: TreeBeacon, last: Decision | None, expected: Iterable[int]) -> Round:
        parts, state, source = self._parts, self.state, self.source
        participant = ThinParticipant(
            self.config, self.shape, state, parts.roster, source, self._votes, self.telemetry, beacon, last
        )
        return parts.round_of(
            participant, partial(self._new_root, beacon.nonce, last), beacon, last, expected
        )

    def _new_root(
        self, nonce: int, last: Decision | None, rule: SealRule, report: SubtreeReport, grew_s: float
    ) -> Root:
        """Its own flash stands for any mote's. Thick shares and a backlog may take only what is to spare."""
        store = self.state.store
        usual_bytes, spare_bytes = store.room.batch_bytes, store.spare_bytes()
        usual = 1 + _USUAL_HOURS * store.room.hour_bytes // usual_bytes
        room = FlashRoom(usual + spare_bytes // usual_bytes, spare_bytes // usual_bytes)
        most_bytes = usual_bytes + spare_bytes // max(report.batches, 1)
        pacing = self._parts.pacing(room, last, report, grew_s)
        room_bytes = store.page_room_bytes(self.state.now_s)
        return ThinRoot(nonce, self._votes.last, rule, pacing, self.telemetry, most_bytes, room_bytes)

    def _on_hello(self, sender: int, hello: frames.Hello) -> None:
        super()._on_hello(sender, hello)
        if hello.flags & frames.HELLO_REPAIRED:
            self._refill.on_neighbour_gained(sender)

    def _start_repair(self, after_s: float) -> None:
        self._refill.start(after_s)

    def _begin_call(self) -> None:
        self.source.drop_expired()

    def _end_call(self) -> None:
        self.source.tell_expired()

    def _tend_store(self) -> None:
        self._hints.save()
        if self.source.pending_count:
            self.election.mind_deadlines()
        with suppress(OSError):
            self.source.tidy()
            if (failures := self.state.store.chip.failures) > self._failures_made_good:
                self.keys.save()
                self.state.save_setting()
                self._failures_made_good = failures


def boot_mote(
    config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str = DEFAULT_PROTOCOL
) -> Mote | ThinMote:
    """A `MoteFactory` for every protocol."""
    if protocol == THIN:
        return ThinMote(config, flash, rng, clock_s)
    return Mote(config, flash, rng, clock_s, protocol)
