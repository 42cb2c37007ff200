"""Calling neighbours: whom to call next and when, what the call carries, and when to give a neighbour up.

A sleeping radio listens only in brief *samples* of the channel, so a neighbour must *call* it at such a
moment. The less exactly that moment is known, the *wider* the call, which means more wake-up frames before
it.

An *exchange* is a call, its acknowledgement, and perhaps a burst of further frames (a *train*). A caller that
wants a reply then samples twice for one, which is an exchange of its own. A call that is not acknowledged is
tried again at a later sample, since loss comes in bursts. A reply that its receiver would ask for again is
sent once, and asks for no acknowledgement. A *step* is one planned action of the radio.
"""

from collections.abc import Sequence
from math import inf
from typing import Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.csl import MESSAGES_BYTES, Call, open_ack, pack_call
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import WAKE_UP_TICKS, Action, Outcome, Transmit
from frostline.mote.link_layers.csl.agenda import NOTICE, Step
from frostline.mote.link_layers.csl.aim import PREAMBLE_GUARD, Aim, aim_at, wake_ups_for
from frostline.mote.link_layers.csl.callee import Callee
from frostline.mote.link_layers.csl.channels import AWAKE, LAP, best_for_all, channels_at, next_sample
from frostline.mote.link_layers.csl.jumps import UNSTEADY_LEVEL
from frostline.mote.link_layers.csl.keep_alive import GUARD_FREE, KeepAlive
from frostline.mote.link_layers.csl.outbox import TRAIN_FRAMES, Outbox, Queue
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import (
    CALL_TICKS,
    DENSE,
    FOLLOW_UP,
    FOLLOW_UP_SAMPLES,
    GAP,
    REBOOT_ERROR,
    REPLY_WAITS,
    SLOW,
    STANDBY,
    STANDBY_PERIOD,
    level_for,
    period_of,
)
from frostline.mote.link_layers.csl.trains import SendTrain, with_repeats

_TRIES: Final = 6  # to a failure, of which the last is at a standby sample
_GOOD_ROUND_TRIP: Final = 0.81  # the chance of an acknowledgement, for which those tries are meant
_REPEATS_MAX: Final = 3  # of each try on a poor link, which is enough where half of all frames are lost
BRIEF_TRIES: Final = 2  # where it matters little, or has failed before
_UNSTEADY_FAILURES: Final = 3  # in a row, until which a keep-alive also tries whether that is the reason
_FRESH_TIMED_TRIES: Final = 4  # where clocks keep jumping, but the neighbour has just been heard
_MEETING_TRIES: Final = 4  # of which one goes to a standby sample, in case the neighbour keeps no meeting
# At a meeting of this level or faster, the next sample comes sooner than any other kind of try. A second try
# keeps to this level, whose samples no other meeting can take (channels.py).
_BRISK: Final = AWAKE + 1
_BUSY_TRIES: Final = 4  # that find the channel busy count as one, or jamming would hold frames for ever
_FOLLOWED_FAILURES: Final = 2  # in a row, after which a collision is an unlikely reason for silence
_FUTILE_SHARE: Final = 0.45  # of what the link delivers on its best channel
_FOLLOWED_SHARE: Final = 0.8  # likewise. With less, the next meeting is a better try than a follow-up sample
_UNTIMED_SPREAD: Final = 8  # periods, so that calls which need no aim seldom overlap
_GUARD_ERRORS: Final = 2.0  # standard deviations of a sample's time that a first try spans, either way
_PREAMBLE_STRETCH: Final = 1.4  # a first try spans less by so much, if that spares it the wake-up frames
# After so many tries more, a clock is taken to have strayed as it may through a reboot.
_IDLE_ERROR: Final = ticks(0.005)  # of a link that had long been idle at a reboot, as no hint says
_DOUBTS: Final = 3
_DOUBTED_RATE: Final = 0.6e-6
# A try that follows a miss goes to one of so many samples at random, but to few that are later than this.
_BACK_OFF_SAMPLES: Final = 4
_BACK_OFF: Final = ticks(4)
# After a blackout all motes call at once, with windows that would fill the channel. So a wide one first waits
# for a random time, of up to so many times its guard. It then seldom collides, and is not followed up.
# It is too dear for a guess at the level, so it goes to a standby sample.
_WIDE_GUARD: Final = ticks(0.02)
_WIDE_BACK_OFF: Final = 1_000
_WIDE_BACK_OFF_MAX: Final = ticks(120)
_NOTICE_PERIODS: Final = 6  # of sampling, for each neighbour to be told of a shared train
_MET_NOTICE_PERIODS: Final = 3  # at dense meetings, where every sample is on a channel that suits the link
_NOTICE_MAX: Final = ticks(3)
_LEVEL_KEPT: Final = ticks(20)
_TO_TRAIN: Final = CALL_TICKS + GAP  # from its call
_FOLLOW_UP_PERIOD: Final = period_of(FOLLOW_UP)


class Caller:
    """Plans a call for each queue of the outbox, and gives the radio the first."""

    def __init__(self, station: Station, keep_alive: KeepAlive, outbox: Outbox, callee: Callee) -> None:
        self.station = station
        self.outbox = outbox
        self.callee = callee
        self.shared: SendTrain | None = None
        self._keep_alive = keep_alive

    def share(self, cars: Sequence[bytes], motes: list[int]) -> None:
        station = self.station
        known = station.peers.table
        motes = [mote for mote in motes if mote in known]
        levels = [
            station.meeting_level(known[mote]) or station.sampler.level_of(known[mote]) for mote in motes
        ]
        period = period_of(max(levels + [0]))
        channel = best_for_all([known[mote].channels for mote in motes])
        are_met = all(0 < station.meeting_level(known[mote]) < _BRISK for mote in motes)
        periods = _MET_NOTICE_PERIODS if are_met else _NOTICE_PERIODS
        free: float | None = station.clock.now + min(periods * period + 4 * GAP, _NOTICE_MAX)
        while free is not None:
            shared = SendTrain(station, motes, cars[:TRAIN_FRAMES], free + 1, channel)
            free = station.agenda.clash(shared.start, shared.end)
        self.shared = shared
        station.agenda.add(shared)
        for mote in motes:
            self.outbox.queue_for(mote)

    # Planning

    def next_call(self, before: float) -> Step | None:
        """The earliest call that is due, fitted round the other planned steps, or None if none begins
        `before`.
        """
        station = self.station
        earliest = station.clock.now + NOTICE
        if self.shared and not self.shared.motes:
            self.shared = None
        shared = self.shared
        while True:
            first: tuple[Peer, Queue, Aim] | None = None
            start = before
            for mote, queue in list(self.outbox.queues.items()):
                peer = station.peers.table.get(mote)
                if not (
                    peer and (queue.parcels or queue.is_keep_alive or (shared and mote in shared.untold))
                ):
                    self.outbox.give_up(mote)
                    continue
                replies = peer.reply_times
                while replies and replies[0] < earliest:
                    replies.pop(0)
                aim = Aim(replies[0], 0, peer.reply_channel) if replies else queue.aim
                if aim is None or aim.start < earliest:
                    aim = queue.aim = self._aim(peer, queue, max(station.clock.now + GAP, queue.not_before))
                # What waits for one who shares a train goes with the call that tells it so, or after it.
                if (
                    shared
                    and mote in shared.motes
                    and not (mote in shared.untold and aim.call_at + _TO_TRAIN <= shared.start)
                ):
                    continue
                if aim.start < start:
                    first, start = (peer, queue, aim), aim.start
            if first is None:
                return None
            peer, queue, aim = first
            call = queue.call
            if not isinstance(call, SendCall) or call.aim is not aim:
                call = SendCall(self, peer, queue, aim)
                queue.call = None if shared else call
            if (free := station.agenda.clash(start, call.done_at)) is None:
                return call
            if aim is queue.aim:
                queue.aim = self._aim(peer, queue, max(free, start) + 1)
            else:
                peer.reply_times.pop(0)

    def _aim(self, peer: Peer, queue: Queue, earliest: float) -> Aim:
        """Choose the time, channel and number of wake-up frames for the next try at calling `peer`.

        After each failed try the call is made wider, since the neighbour may be sampling more slowly, or its
        clock may have strayed.
        """
        station = self.station
        tries, is_last = 0, False
        if queue.tries or peer.failures:
            tries = queue.tries // self._repeats(peer, queue.missed_on)
            is_last = queue.tries + 1 >= self._tries_for(peer)
            if self._may_be_unsteady(peer, queue, tries, is_last):
                period = period_of(UNSTEADY_LEVEL)
                queue.is_slow = False
                return Aim(earliest + _UNTIMED_SPREAD * period * station.rng.random(), wake_ups_for(period))
        first = queue.parcels[0] if queue.parcels else None
        level = level_for(first.period_s) if first and first.period_s else station.sampler.level_of(peer)
        if queue.is_keep_alive and not first:
            level = AWAKE if earliest + LAP < peer.awake_until else STANDBY
        elif is_last and not (first and first.tries):
            level = STANDBY
        elif tries and not (first and first.period_s and self._is_futile(peer, DRONE_CHANNEL)):
            is_told = first is not None and first.period_s > 0
            is_known = (is_told or station.sampler.knows_level(peer)) and not peer.failures
            level = min(level + (tries // 2 if is_known else 2 * tries), STANDBY)
        meeting = station.meeting_level(peer)
        is_brisk = 0 < meeting <= _BRISK
        is_meeting = meeting > 0 and (queue.tries + 1) % _MEETING_TRIES > 0 and not is_last
        if meeting:
            level = max(meeting, _BRISK * queue.has_missed) if is_meeting else STANDBY
        left = 0  # of the follow-up samples
        if queue.slow_try_at > -inf:
            left = int((queue.slow_try_at - earliest) // _FOLLOW_UP_PERIOD) + FOLLOW_UP_SAMPLES
        # Siblings collide at a meeting too. The first call on an idle link comes at a time of its own.
        is_slow = peer.channels.share_on(DRONE_CHANNEL) > _FOLLOWED_SHARE if is_meeting else level >= SLOW
        is_slow &= not (is_meeting and is_brisk)
        queue.is_slow = left <= 0 and is_slow and (bool(first) or queue.has_missed)
        channel = DRONE_CHANNEL
        if left > 0:
            period = _FOLLOW_UP_PERIOD
            earliest += period * station.rng.randrange(left)
        else:
            period = period_of(level)
            # Or two callers would meet at every sample. After brisk meetings the time is random anyway.
            if (queue.has_missed or peer.failures) and (is_meeting or not is_brisk):
                samples = 2 if is_brisk else min(_BACK_OFF // period, _BACK_OFF_SAMPLES)
                earliest += period * station.rng.randrange(max(samples, 2))
            if is_meeting:
                channel = peer.meeting
            elif level < STANDBY and not (peer.is_unsteady or station.jumps.is_unsteady):
                channel, period = self._choose_channel(peer, queue, level, earliest)
        error = peer.clock.error_at(earliest + period)
        guard, shift = error * _GUARD_ERRORS, 0.0
        is_known_well = guard < _PREAMBLE_STRETCH * PREAMBLE_GUARD  # so a first miss is a loss or a collision
        if tries > is_known_well or peer.failures:
            doubt = min(tries - 1 + _DOUBTS * peer.failures, _DOUBTS) / _DOUBTS
            error = max(error, doubt * _DOUBTED_RATE * (earliest - peer.clock.at))
            error = max(error, doubt * _IDLE_ERROR * peer.clock.is_assumed)
            guard = error * _GUARD_ERRORS * (1 + tries / 3 + peer.failures / 2)
            guard = max(guard, REBOOT_ERROR) if is_last and peer.failures <= 1 else guard
        elif is_known_well:
            guard = min(guard, PREAMBLE_GUARD)
        if guard > GUARD_FREE or peer.failures:
            most = self._keep_alive.widest_guard(peer)
            shift = station.rng.gauss(0, 1.5 * error) if guard > most else 0.0
            if jump := station.peers.shared_jump(peer):
                guard, shift = max(guard, REBOOT_ERROR), shift - jump
            is_steady = not (peer.is_unsteady or station.jumps.is_unsteady)
            guard = min(guard, most, inf if is_steady else period / 2)
            if left <= 0 and guard > _WIDE_GUARD:
                earliest += min(_WIDE_BACK_OFF * guard, _WIDE_BACK_OFF_MAX) * station.rng.random()
                period, queue.is_slow = STANDBY_PERIOD if is_steady else period, False
                channel = DRONE_CHANNEL
        return aim_at(peer.clock, period, earliest, guard, shift, channel)

    def _choose_channel(self, peer: Peer, queue: Queue, level: int, earliest: float) -> tuple[int, int]:
        """The channel of the sample to call at, and the period of the neighbour's samples there."""
        shared, latest = self.shared, inf
        if shared and peer.mote in shared.untold:  # which leaves time for a second try
            latest = (shared.start - earliest) / 2
        # After a miss, a neighbour that has not been heard for a while may have slowed its samples.
        is_guess = bool(queue.parcels) and not queue.parcels[0].period_s
        is_doubted = is_guess and queue.tries > 0 and earliest > peer.heard_at + _LEVEL_KEPT
        sampled = channels_at(STANDBY if is_doubted and peer.channels.has_choice else level)
        if earliest + LAP < peer.meets_until and level > DENSE:
            sampled |= 1 << peer.meeting
        its_time = earliest + peer.clock.offset_at(earliest) + GAP / 2
        return next_sample(peer.channels.delays, level, sampled, its_time, latest)

    def _is_futile(self, peer: Peer, channel: int) -> bool:
        """Whether the link to `peer` is so much worse on `channel` than on its best that a try there is not
        worth repeating.
        """
        return peer.channels.share_on(channel) < _FUTILE_SHARE

    def _may_be_unsteady(self, peer: Peer, queue: Queue, tries: int, is_last: bool) -> bool:
        jumps = self.station.jumps
        if is_last and queue.is_keep_alive and 0 < peer.failures <= _UNSTEADY_FAILURES:
            return True
        if not (jumps.is_unsteady or peer.is_unsteady):
            return False
        return peer.failures > 0 or tries >= (_FRESH_TIMED_TRIES if jumps.is_fresh(peer.heard_at) else 1)

    def _tries_for(self, peer: Peer) -> int:
        """How many tries a call to `peer` gets.

        They are enough to get through on the drone's channel, in case what is known of the other channels is
        out of date.
        """
        is_spent = not self.station.budget.bulk_left()  # its last frames are for answers
        return BRIEF_TRIES if peer.failures or is_spent else _TRIES * self._repeats(peer, DRONE_CHANNEL)

    def _repeats(self, peer: Peer, channel: int) -> int:
        """How many times to repeat a try with the same timing, before concluding that the timing is wrong.

        It is more on a poor link, where silence usually just means a lost frame.
        """
        if peer.failures:
            return 1
        share = peer.channels.share_on(channel) * self.station.links.clarity
        repeats = round(_GOOD_ROUND_TRIP / (self.station.links[peer.mote].prr_round_trip * share * share))
        return min(max(repeats, 1), _REPEATS_MAX)

    # What came of a call

    def on_unanswered(self, peer: Peer, queue: Queue, aim: Aim, was_sent: bool) -> None:
        is_futile = was_sent and self._is_futile(peer, aim.channel)
        may_have_collided = peer.failures < _FOLLOWED_FAILURES and not is_futile
        follows_up = aim is queue.aim and queue.is_slow and (may_have_collided or not was_sent)
        queue.aim = None
        queue.has_missed, queue.missed_on = True, aim.channel
        if was_sent:
            self._keep_alive.note_unanswered(peer, aim.wake_ups * WAKE_UP_TICKS)
            queue.slow_try_at = -inf
        if follows_up:  # which is part of the same try
            queue.slow_try_at = aim.start
            return
        if was_sent or not self.station.rng.randrange(_BUSY_TRIES):
            queue.tries += 1
        first = queue.parcels[0] if queue.parcels else None
        is_spent = first and 0 < first.tries <= queue.tries // self._repeats(peer, aim.channel)
        if first and (is_spent or (is_futile and first.period_s)):
            queue.withdraw(first)
            first.end(False)
            return
        if not first and queue.tries_max:
            queue.is_keep_alive = queue.tries < queue.tries_max
            return
        if queue.tries < self._tries_for(peer):
            return
        self._keep_alive.note_failure(peer)
        self.outbox.give_up(peer.mote)


class SendCall(Step):
    """The step that makes one try at a call.

    It changes nothing until the radio has carried it out, so it may be planned afresh at any time.
    """

    def __init__(self, caller: Caller, peer: Peer, queue: Queue, aim: Aim) -> None:
        super().__init__(aim.start, aim.call_at + CALL_TICKS)
        station = caller.station
        self.aim = aim
        self.done_at = self.end  # with its own train
        self._caller = caller
        self._peer = peer
        self._queue = queue
        self._parcels = parcels = queue.next_parcels()
        self._sequence = peer.sequence_out if queue.sent else (peer.sequence_out + 1) & 0xFF
        self._train: SendTrain | None = None
        self._wants_reply = False
        self._reply_after = CALL_TICKS
        self._action: Transmit | None = None
        self._call: Call | None = None
        self._packed_with = b"", 0  # the mote's acknowledgement and clock, of which a call says as much
        if caller.shared and peer.mote in caller.shared.motes:
            self._train = caller.shared
        elif parcels and parcels[0].cars:
            cars = with_repeats(station, peer.mote, parcels[0].cars)[: station.budget.bulk_left()]
            if cars:
                channel = peer.channels.best if peer.channels.has_choice else aim.channel
                self._train = train = SendTrain(station, [peer.mote], cars, aim.call_at + _TO_TRAIN, channel)
                self.done_at, self.frames = train.end, 1 + train.frames
        is_reply = aim is not queue.aim and not (self._train or queue.is_keep_alive or queue.sent)
        self._wants_ack = not (is_reply and len(parcels) == 1 and parcels[0].is_asked_for)

    def action(self) -> Action:
        station = self._caller.station
        packed_with = station.last_ack, station.clock.changes
        if self._action and packed_with == self._packed_with:
            return self._action
        mote, aim = self._peer.mote, self.aim
        messages, room, goes_on = [], MESSAGES_BYTES, False
        for parcel in self._parcels:
            self._wants_reply |= parcel.wants_reply
            goes_on |= not parcel.period_s  # it is no mere guess, as a flood's is
            room -= len(parcel.frame) + 1
            if parcel.frame:
                messages.append(parcel.frame)
        train = self._train.announcement(mote, aim.call_at) if self._train else None
        if train:
            self._reply_after = train.delay + train.ticks + train.reply_wait
        at = station.clock.tick(aim.call_at)
        self._call = call = Call(
            station.sampler.level,
            station.jumps.is_unsteady,
            station.clock.stamp(at),
            self._sequence,
            station.report_on(mote),
            train,
            messages,
            not self._wants_reply,
        )
        # Where motes keep meetings, a flood's callee may become a partner at once.
        call.meeting = self._peer.channels.meeting if goes_on or station.partners else 0
        if self._wants_ack:
            self._caller.callee.soundings.add_to(call, self._peer, room)
        else:  # it may be lost, and so must change nothing
            call.meeting = self._peer.meeting if aim.call_at < self._peer.meets_until else 0
        frame = pack_call(station.key, station.mote, mote, call)
        purpose = "calling" if messages or train else "keep-alive"
        self._action = Transmit(
            at, mote, [frame], purpose, True, self._wants_ack, aim.wake_ups, aim.lead, aim.channel
        )
        self._packed_with = packed_with
        return self._action

    def finish(self, outcome: Outcome) -> None:
        caller, peer, queue, aim, train = self._caller, self._peer, self._queue, self.aim, self._train
        if outcome.was_busy:
            caller.on_unanswered(peer, queue, aim, was_sent=False)
            return
        station, mote = caller.station, peer.mote
        peer.called_at = called_at = aim.call_at
        peer.sequence_out = self._sequence
        queue.note_sent(self._parcels)
        ends = called_at + self._reply_after
        call = self._call
        assert call
        channel = call.train.channel if call.train else aim.channel  # of any reply
        if not self._wants_ack:
            peer.reply_times = []
            queue.note_acknowledged()
            self._await_reply(ends, channel)
            return
        ack = open_ack(station.key, mote, outcome.heard[0].frame) if outcome.heard else None
        if ack is None:
            if self._wants_reply and not train:  # it may have arrived
                caller.callee.await_reply(mote, [ends + REPLY_WAITS[0]], called_at, channel)
            caller.on_unanswered(peer, queue, aim, was_sent=True)
            return
        stamp = ack.stamp if aim.wake_ups > 1 else None
        if stamp is not None and station.meet(mote, called_at, stamp, ack.is_unsteady):
            station.take_report(mote, ack.percent_in)
        peer.heard_at, peer.failures, peer.level, peer.reply_times = called_at, 0, ack.level, []
        station.agree_on(peer, call.meeting, called_at)
        peer.is_shifted = False
        peer.is_uninvited &= call.invitation is None
        peer.channels.owes_tables &= not call.tables
        queue.note_acknowledged(ack.note)
        if train and mote in train.untold:
            train.untold.remove(mote)
            if train is not caller.shared:
                station.agenda.add(train)
        self._await_reply(ends, channel)

    def _await_reply(self, ends: float, channel: int) -> None:
        if self._wants_reply:
            times = [ends + REPLY_WAITS[0], ends + REPLY_WAITS[1]]
            self._caller.callee.await_reply(self._peer.mote, times, self.aim.call_at, channel)

    def miss(self) -> None:
        self._peer.reply_times = [at for at in self._peer.reply_times if at > self.start]
        self._queue.aim = None
