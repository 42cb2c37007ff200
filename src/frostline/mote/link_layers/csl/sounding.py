"""A *sounding*, by which a mote lets its neighbours measure its link to each of them on every channel.

It sends 15 *sweeps*, each of one short *probe* on every channel in turn. The probes of a sweep are only
milliseconds apart, so they meet the same weather, and few sweeps are enough to rank the channels. A neighbour
that knows when the sounding begins counts the probes that it hears, and then tells the sender its table.

Motes that boot together sound within their series of beacons. Later, a mote first *invites* each neighbour
with a call. It sounds when it lacks most tables, when a neighbour's sounding shows that the gains have
changed, and otherwise every few days. So once one mote has noticed a change, the whole mesh measures again.

A *table* has the count of probes that arrived on each channel. A *step* is one planned action of the radio.
"""

from math import inf
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.csl import (
    CHANNELS_USED,
    NOTICES_BYTES,
    SWEEPS,
    Call,
    pack_probe,
    pack_tables,
    unpack_tables,
)
from frostline.mote.link.orders import SAMPLE_TICKS, air_ticks, ticks
from frostline.mote.link.timed_orders import ANYONE, HOP_TICKS, Action, Outcome, Receive, Transmit
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.channels import AWAKE
from frostline.mote.link_layers.csl.keep_alive import KeepAlive
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import CYCLE, ROUNDING, place_in_series

_SWEEP_EVERY: Final = ticks(2.5)  # on average, so that the sweeps of a neighbourhood seldom overlap
_SWEEP_TICKS: Final = CHANNELS_USED * HOP_TICKS
_PROBE_TICKS: Final = air_ticks(5)
_LASTS: Final = SWEEPS * _SWEEP_EVERY
_INVITING: Final = ticks(100)  # in which a neighbour on standby can be called about ten times
_INVITING_TRIES: Final = 6
_TELLING_TRIES: Final = 4
_READ_AFTER: Final = ticks(1)  # from a table's arrival, by when its exchange is over
_TELL_AFTER: Final = 6 * _SWEEP_EVERY  # from a sounding's end, by when any beacons after it are over
_TELL_WITHIN: Final = ticks(25)  # over which the calls that tell the tables are spread
_AWAKE_FOR: Final = ticks(45)  # for which the sender samples every channel, to take those calls
_ERRORS: Final = 3  # standard deviations of a probe's time for which a mote listens, either way
_GUARD_MAX: Final = 28  # ticks, beyond which the radio could not sleep between two probes
_SWEEPS_MIN: Final = 8  # to which a mote must have listened, for its counts to make a table
_SILENT_SWEEPS: Final = 6  # with no probe at all, after which the mote stops listening
_FAINTEST: Final = 0.12  # the delivery of a link that is worth an invitation,
_FAINT_ERROR_MAX: Final = ticks(0.03)  # unless its clock is known so badly that each try costs several mJ
# Channels differ if the tables vary by this many times as much as chance alone would make them, and by a
# margin more. That allows for the sweeps that a busy mote leaves out, and for having few links.
_UNLIKE: Final = 1.9
_UNLIKE_MARGIN: Final = 8
_KEPT: Final = 0.97  # of that evidence, at each new table
_SQUARED: Final = bytes([2] * CHANNELS_USED)
_CHANGED: Final = 4  # probes. The gains have changed if the old best channel is so far behind the new best
_RATED_FRAMES: Final = 24  # of evidence, that a table stands for in the link's estimate
_UNTOLD: Final = 0.7  # of the way in on the drone's channel: the way out, if nothing is known of it
_DRONE_SHARE: Final = 0.12  # of a link's rating, since some calls can only go on the drone's channel
_HOUR: Final = ticks(3_600)
_FIRST_RETRY: Final = ticks(20 * 60)  # after a boot, until missing tables are a reason to sound
_ASKS: Final = 2  # for lost tables, before it sounds instead
_APART: Final = _HOUR  # two soundings of one mote, at least
_ON_CHANGE_WITHIN: Final = ticks(5 * 60)
# Any one sounding finds a change for the whole mesh, so in a large mesh each mote sounds seldom.
_HOURS_FOR_EACH_MOTE: Final = 2
_HOURS_MIN: Final = 48
_HOURS_MAX: Final = 160
_RARER_IF_ALIKE: Final = 16  # times, where the channels have shown no difference


def time_of_sweep(sender: int, number: int) -> int:
    return place_in_series(sender, number, _SWEEP_EVERY)


def _is_outdated(old: bytes, new: bytes) -> bool:
    return new[list(old).index(max(old))] + _CHANGED <= max(new)


class Soundings:
    """Decides when this mote sounds, follows its neighbours' soundings, and keeps what they show."""

    def __init__(self, station: Station, keep_alive: KeepAlive, motes: int) -> None:
        self.station = station
        self.are_alike = False  # the tables show no difference between the channels
        self.read_at = inf  # when to take in the tables that have come
        self._keep_alive = keep_alive
        self._every = _HOUR * min(max(_HOURS_FOR_EACH_MOTE * motes, _HOURS_MIN), _HOURS_MAX)
        self._varied = 0.0  # the summed variances of recent tables
        self._by_chance = 0.0  # what that sum would be if all channels were alike
        self._due_at = inf  # its next sounding
        self._skipped = 0  # soundings in a row that were due, while the channels are alike
        self._retry_at = inf  # when it may next sound for want of tables
        self._retry_wait = _FIRST_RETRY
        self._asks_left = _ASKS

    def boot(self) -> None:
        now, rng = self.station.clock.now, self.station.rng
        self._due_at = now + 2 * _APART + self._every * rng.random()
        self._retry_at = now + _FIRST_RETRY * (1 + rng.random())

    # This mote's soundings

    def poll(self) -> None:
        """Begin a sounding if one is due. Call this every few minutes."""
        station = self.station
        now = station.clock.now
        if now < min(self._due_at, self._retry_at) or now < station.sounds_at + _LASTS:
            return
        if station.budget.is_half_spent or station.jumps.is_unsteady:
            return
        peers = list(filter(self._is_worth_inviting, station.peers.table.values()))
        if now >= self._due_at:
            self._due_at = now + self._every * (0.5 + station.rng.random())
            self._skipped = (self._skipped + 1) % _RARER_IF_ALIKE if self.are_alike else 0
            if self._skipped:
                return
        elif self._ask_for_tables(peers) or self.are_alike or not self._lacks_most_tables(peers):
            self._retry_at = now + _FIRST_RETRY
            return
        self._retry_wait *= 3
        self._retry_at = now + self._retry_wait
        if peers:
            self.begin(now + _INVITING)
        for peer in peers:
            peer.is_uninvited = True
            self._keep_alive.call_back(peer, _TELL_WITHIN * station.rng.random(), _INVITING_TRIES)

    def _is_worth_inviting(self, peer: Peer) -> bool:
        links = self.station.links
        is_cheap = peer.clock.error_at(self.station.clock.now) < _FAINT_ERROR_MAX
        is_faint = links[peer.mote].prr_min >= _FAINTEST and is_cheap
        return not peer.failures and (is_faint or links.is_usable(peer.mote))

    def _ask_for_tables(self, peers: list[Peer]) -> bool:
        """Call the `peers` whose tables are missing, since any call asks for them. Return whether there are
        any.
        """
        station, may_ask = (
            self.station,
            self._asks_left > 0 and not (self.are_alike and self.station.sounds_at > -inf),
        )
        self._asks_left -= may_ask
        unknown = [
            one for one in peers if may_ask and not one.channels.told and station.links.is_usable(one.mote)
        ]
        for peer in unknown:
            self._keep_alive.call_back(peer, _INVITING * station.rng.random(), _INVITING_TRIES)
        return bool(unknown)

    def _lacks_most_tables(self, peers: list[Peer]) -> bool:
        """Whether most of `peers` have yet to say how well they hear this mote on each channel.

        Very poor links do not count, since their tables often fail to arrive.
        """
        tables = [peer.channels.told for peer in peers if self.station.links.is_usable(peer.mote)]
        return 2 * tables.count(b"") > len(tables)

    def begin(self, at: float) -> None:
        self.station.sounds_at, ends = at, at + _LASTS + _TELL_AFTER - _SWEEP_EVERY
        self.station.sampler.expect("sounding", AWAKE, ends, ends + _AWAKE_FOR)
        self.station.agenda.add(SendSweep(self, at, 0))

    def stop_inviting(self) -> None:
        for peer in self.station.peers.table.values():
            peer.is_uninvited = False

    # Calls

    def add_to(self, call: Call, peer: Peer, room: int) -> None:
        """Add to `call` any table or invitation that `peer` has yet to get, if there is `room`."""
        channels = peer.channels
        if room >= NOTICES_BYTES:
            call.lacks_tables = not (channels.told or (channels.heard and self.are_alike))
            if peer.is_uninvited:
                call.invitation = round(self.station.sounds_at) % CYCLE
            if channels.owes_tables:
                call.tables = pack_tables(channels.heard, channels.told)

    def take_call(self, call: Call, peer: Peer, time: float) -> None:
        """Take any tables or invitation from a neighbour's `call`, which began at `time`.

        A call whose stamp does not fit the neighbour's clock may be a replay.
        """
        channels = peer.channels
        if peer.stray:
            return
        if call.tables:
            channels.unread, self.read_at = call.tables, min(self.read_at, time + _READ_AFTER)
        if call.lacks_tables and channels.heard:
            self._tell(peer, 0)
        if call.invitation is not None and (wait := (call.invitation - call.stamp) % CYCLE) <= _INVITING:
            self.follow(peer, time + wait + peer.clock.offset_at(time))

    def read_tables(self) -> None:
        """Process the tables that neighbours have sent.

        That is not done as they arrive, since it takes too long while a neighbour may be waiting for a reply.
        """
        self.read_at = inf
        for peer in self.station.peers.table.values():
            channels = peer.channels
            if channels.counted:
                self._take_counted(peer, channels.counted)
            if channels.unread:
                told, heard = unpack_tables(channels.unread)
                told, heard = told or channels.told, channels.heard or heard
                if (told, heard) != (channels.told, channels.heard):
                    channels.told, channels.heard = told, heard
                    self._judge(peer, told or heard)
            channels.counted = channels.unread = b""

    def _tell(self, peer: Peer, wait: float) -> None:
        """Arrange to send `peer` its table within `wait`.

        Where the channels are alike or all are poor, a table is not worth a call of its own.
        """
        channels = peer.channels
        channels.owes_tables = True
        if not self.are_alike and 3 * max(channels.heard or channels.told) > SWEEPS:
            self._keep_alive.call_back(peer, wait, _TELLING_TRIES)

    # The soundings of neighbours

    def follow(self, peer: Peer, begins_at: float) -> None:
        """Schedule listening to the sounding of `peer`, which begins at `begins_at` on that neighbour's
        clock.
        """
        agenda, known = self.station.agenda, self.station.peers.table
        for step in list(agenda.steps):
            if isinstance(step, HearSweep) and (step.peer is peer or step.peer.mote not in known):
                agenda.remove(step)
        agenda.add(HearSweep(self, peer, begins_at, 0, 0, [0] * CHANNELS_USED))

    def note_counted(self, peer: Peer, table: bytes) -> None:
        """Record the `table` of probes that this mote heard, now that the neighbour's sounding is over."""
        now = self.station.clock.now
        peer.channels.counted, self.read_at = table, min(self.read_at, now + _READ_AFTER)
        peer.awake_until = now + _TELL_AFTER + _AWAKE_FOR - _SWEEP_EVERY

    def _take_counted(self, peer: Peer, table: bytes) -> None:
        station, channels = self.station, peer.channels
        now = station.clock.now
        if channels.has_choice and channels.heard and _is_outdated(channels.heard, table):
            if link := station.links.table.get(peer.mote):
                link.best = 0.0
            # The table of the way out shows whether this mote has sounded since the change.
            is_stale = (
                _is_outdated(channels.told, table) if channels.told else now > station.sounds_at + _HOUR
            )
            if is_stale and now > station.sounds_at + _ON_CHANGE_WITHIN:
                channels.told = b""
                soonest = max(now, station.sounds_at + _APART)
                self._due_at = min(self._due_at, soonest + _ON_CHANGE_WITHIN * station.rng.random())
        channels.heard = table
        self._judge(peer, table)
        self._tell(peer, _TELL_AFTER + _TELL_WITHIN * station.rng.random())

    def _judge(self, peer: Peer, table: bytes) -> None:
        """Rate the channels of the link to `peer` afresh, given its new `table`.

        The tables of all links together show whether the channels differ at all.
        """
        mean = sum(table) / CHANNELS_USED
        variance = (sum(map(pow, table, _SQUARED)) - CHANNELS_USED * mean * mean) / (CHANNELS_USED - 1)
        self._varied = _KEPT * self._varied + variance
        self._by_chance = _KEPT * self._by_chance + mean * (1 - mean / SWEEPS)
        were_alike = self.are_alike
        self.are_alike = self._varied <= _UNLIKE * self._by_chance + _UNLIKE_MARGIN
        for each in self.station.peers.table.values() if self.are_alike != were_alike else [peer]:
            each.channels.judge(self.are_alike)
            if each.channels.heard or each.channels.told:
                self._rate(each)

    def _rate(self, peer: Peer) -> None:
        """Set the estimate of the link to `peer` to that of its best channel."""
        channels, link = peer.channels, self.station.links.table.get(peer.mote)
        if link:
            link.asleep_share = share = channels.share_on(DRONE_CHANNEL)
            prr_in = self._delivery(channels.heard, peer) or link.prr_in
            prr_out = self._delivery(channels.told, peer) or link.reported
            best = link.best
            link.recall(prr_in, _RATED_FRAMES, prr_out or (_UNTOLD * share * prr_in if share < 1 else 0.0))
            if not channels.told:  # the way out may be a guess, and a one-way link would seem to have fallen
                link.best = best

    def _delivery(self, table: bytes, peer: Peer) -> float:
        """The delivery rate of the link to `peer` according to `table`, or 0 if there is no table."""
        if not table:
            return 0.0
        if self.are_alike:
            return (sum(table) + 0.5) / (SWEEPS * CHANNELS_USED + 1)
        share = _DRONE_SHARE if peer.channels.is_reachable() else 0.5
        return ((1 - share) * table[peer.channels.best] + share * table[0] + 0.5) / (SWEEPS + 1)


class SendSweep(Step):
    """The step that sends one sweep of this mote's sounding, and schedules the next."""

    def __init__(self, soundings: Soundings, began: float, number: int) -> None:
        at = began + time_of_sweep(soundings.station.mote, number)
        super().__init__(at, at + _SWEEP_TICKS)
        self.frames = CHANNELS_USED
        self._soundings = soundings
        self._began = began
        self._number = number

    def action(self) -> Action | None:
        station = self._soundings.station
        if station.budget.bulk_left() < CHANNELS_USED:
            return None
        probe = pack_probe(station.key, station.mote)
        return Transmit(station.clock.tick(self.start), ANYONE, [probe], "sounding", hops=CHANNELS_USED - 1)

    def finish(self, outcome: Outcome) -> None:
        self.miss()

    def miss(self) -> None:
        self._soundings.stop_inviting()
        if self._number + 1 < SWEEPS:
            self._soundings.station.agenda.add(SendSweep(self._soundings, self._began, self._number + 1))


class HearSweep(Step):
    """The step that listens for one sweep of a neighbour's sounding.

    `began` is on the sender's clock. `counts` are the probes that were heard in the sweeps `listened` to so
    far.
    """

    def __init__(
        self, soundings: Soundings, peer: Peer, began: float, number: int, listened: int, counts: list[int]
    ) -> None:
        clock = peer.clock
        self._its_time = began + time_of_sweep(peer.mote, number)
        at = self._its_time - clock.offset_at(self._its_time - clock.offset)
        guard = min(ROUNDING + _ERRORS * clock.error_at(at), _GUARD_MAX)
        super().__init__(at - guard, at + _SWEEP_TICKS, is_firm=False)
        self.peer = peer
        self._soundings = soundings
        self._began = began
        self._number = number
        self._listened = listened
        self._counts = counts
        self._window = max(round(2 * guard), SAMPLE_TICKS)

    def action(self) -> Action | None:
        """The radio's action that hears the sweep, or None if another step is due meanwhile.

        A sweep takes so long that it gives way to any other, such as this mote's own sweep.
        """
        if self._soundings.station.agenda.clash(self.start, self.end) is not None:
            return None
        start = self._soundings.station.clock.tick(self.start)
        give_up, hops = start + self._window, CHANNELS_USED - 1
        return Receive(start, give_up, give_up + _PROBE_TICKS, self.peer.mote, "sounding", hops=hops)

    def finish(self, outcome: Outcome) -> None:
        station, clock = self._soundings.station, self.peer.clock
        probe, time = pack_probe(station.key, self.peer.mote), 0.0
        first = station.clock.tick(self.start) - HOP_TICKS // 4
        for heard in outcome.heard:
            channel = (heard.tick - first) // HOP_TICKS
            if heard.frame == probe and 0 <= channel < CHANNELS_USED:
                self._counts[channel] += 1
                time = time or station.clock.during(heard.tick) - channel * HOP_TICKS
        if time:  # a probe's time is known, so it serves as a stamp
            clock.observe(time, self._its_time - time)
        self._listened += 1
        if self._listened < _SILENT_SWEEPS or any(self._counts):
            self.miss()

    def miss(self) -> None:
        soundings, peer, listened = self._soundings, self.peer, self._listened
        if soundings.station.peers.table.get(peer.mote) is not peer:
            return
        if self._number + 1 < SWEEPS:
            following = HearSweep(soundings, peer, self._began, self._number + 1, listened, self._counts)
            soundings.station.agenda.add(following)
        elif listened >= _SWEEPS_MIN:
            table = [min(round(SWEEPS * count / listened), SWEEPS) for count in self._counts]
            soundings.note_counted(peer, bytes(table))
