"""What it takes to keep one `Fleet` going, whether a season is played on it or it is live: the clock's steps,
the meters and batteries, the drone's way to the motes, and the last words in the run's folder."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence

from frostline.testbed.ledger import Entry
from frostline.testbed.meter import Meter, Tally
from frostline.testbed.process import wire
from frostline.testbed.process.caller import Caller
from frostline.testbed.process.faults import Faults
from frostline.testbed.process.fleet import Fleet
from frostline.testbed.process.lag import Lag
from frostline.testbed.process.pace import LOOK_WALL_S, Pace
from frostline.testbed.process.relay import Relay
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.sim.event_queue import Agenda

LOOK_S = 60.0  # between looks at batteries and the motes' health


class Stage:
    """A base for whoever runs the show. Also the drone's `Link`."""

    def __init__(self, fleet: Fleet, folder: RunFolder, meter: Meter, caller: Caller, seed: int) -> None:
        self.lag = Lag()
        self._began_wall_s = time.monotonic()
        self._fleet, self._board, self._folder = fleet, fleet.board, folder
        self._agenda, self._meter, self._caller = Agenda(), meter, caller
        self._faults = Faults(fleet, meter, folder, seed)

    def now_s(self) -> float:
        return self._board.now_s()

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        for mote, reply in self._caller.call_each(motes, wire.SERVE, request_for, self._watch):
            if reply.granted:
                yield mote, reply.body

    def _step(self, stop_s: float, pace: Pace) -> bool:
        """Let a moment pass, and do what falls due. True once the clock is held at `stop_s`."""
        agenda, board = self._agenda, self._board
        late_s = board.take_lateness_s()
        pace.tick(board, board.take_frame_lateness_s(), stop_s)
        self._caller.listen(min(board.wall_s_until(min(agenda.next_s, stop_s)), LOOK_WALL_S))
        now_s = board.now_s()
        self.lag.note(now_s, max(late_s, now_s - agenda.next_s))
        agenda.run_until(now_s)
        return now_s == stop_s

    def _settle(self) -> None:
        """Wait until every mote that is up has booted, answered its offers and had its notices taken."""
        unsettled = list(self._fleet.addresses)
        while unsettled or self._caller.awaits_reply():
            replies = self._caller.call_each(unsettled, wire.PING, lambda _: b"", self._watch)
            unsettled = [mote for mote, reply in replies if not reply.granted]
            self._caller.listen(0.01)
            self._watch()

    def _watch(self) -> None:
        self._fleet.watch()

    def _look(self) -> None:
        self._watch()
        self._read_meters()
        self._faults.drain_batteries()

    def _read_meters(self) -> None:
        for tally in self._fleet.ask_relays(Relay.hand_over):
            self._count(tally)

    def _count(self, tally: Tally) -> None:
        self._meter.tally.add(tally)

    def _close_hour(self) -> None:
        self._read_meters()
        self._folder.add_kinds(self._meter.kinds())
        self._folder.add_radio(self._meter.close_hour(lambda mote: int(self._board.flash_bytes[mote])))

    def _finish(self, ledger: Iterable[Entry], runner: str, hour_seconds: float | None) -> None:
        end_s, lag = self._board.now_s(), self.lag
        self._caller.hang_up()
        self._faults.write_unended()
        lag.dropped = self._fleet.dropped()
        more = {
            "hour_seconds": hour_seconds,
            "wall_s": round(time.monotonic() - self._began_wall_s, 1),
            "lagged": lag.spells(),
            "dropped_datagrams": lag.dropped,
        }
        self._folder.finish(ledger, end_s, runner, round(lag.worst_s, 1), **more)
