"""The transmit budget (promise 6): how many frames a mote may send in any hour.

Frames are *reserved* on flash before they go, a few at a time, so no crash can forget one that was sent. The
budget counts as spent while the flash takes no writes, and on a duplicate board.

A frame counts for a few minutes more than an hour, since the clock may have jumped forward unnoticed. A radio
that sleeps notices such jumps, and those minutes are left out for as long as it has noticed none.

- *Bulk* frames carry readings or shares. They may not take the last of the budget.
- *Unproven* frames answer the drone's call, its *probe* for motes in reach, or its request to open a visit.
  Any of those may be a recording (mote/visit.py). So answers to calls and to known recordings go only at a
  slow rate, and take a fifth of the budget at most. A few more frames are kept for requests that the mote has
  never heard before.
"""

from math import ceil, inf
from typing import TYPE_CHECKING

from frostline.formats.limits import FRAMES_PER_HOUR
from frostline.mote.events import BudgetExhausted, Telemetry
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.retry import succeeds

if TYPE_CHECKING:
    from frostline.mote.state import State

_SLOT_S = 60
_SLOTS = 65  # an hour, a part slot, and a clock jump too small to notice
_STEADY_SLOTS = 62  # likewise, where the radio notices any jump of more than a few seconds
_BUDGET = FRAMES_PER_HOUR - 20  # for the mesh, so that the drone can always open a visit
_CONTROL_RESERVE = 80  # lets a round that ran out of frames still count its votes and end
BULK_BUDGET = _BUDGET - _CONTROL_RESERVE
_CALLS_RESERVE = 40  # more, where each control message takes a call too
_RESERVED_MIN = 2  # a boot takes what was reserved as sent, so a mote that has just booted asks for little
_RESERVED_MAX = 64
_SLOTS_SAVED_AS_ONE = 5
# A drone that flies past hears a mote at least this often, and a replay takes at most a fifth of the budget.
_UNPROVEN_EVERY_S = 15
_UNPROVEN_AT_ONCE = 53
# Each kind of request leaves so many of the last frames, or it would keep the drone from its next step.
_LEFT_BY_CALL = 10
_LEFT_BY_OLD_PROBE = 9
_LEFT_BY_OLD_OPENING = 7
_LEFT_BY_NEW_PROBE = 7
_LEFT_BY_NEW_OPENING = 5
_LEFT_BY_LATEST_PROBE = 4
# The drone may not hear the answers to its calls until it is overhead, so most of them are spread out.
_ANSWERS_AT_ONCE = 12
_ANSWER_EVERY_S = 2.5
_LAST_AT_ONCE = 4  # of the frames beyond the mesh's budget, for a drone that hears the mote at once


class TxBudget:
    """Counts the frames that the mote has sent, by the minute, and says whether another may go.

    `backbone_frames` is what a relay needs to pass on all of an hour's readings.
    """

    def __init__(self, store: "State", backbone_frames: float, telemetry: Telemetry) -> None:
        self.backbone_frames = backbone_frames
        self._store = store
        self._clock = store.clock
        self._telemetry = telemetry
        self._bulk_budget = BULK_BUDGET
        self.overdraft = 0  # of the frames kept for control, which bulk may take all the same
        self.planned = 0  # frames that the radio may send by itself, and that are charged once it has
        self.proofs = 0  # that the real drone is asking
        self._sent = 0  # since the boot
        self._unsaved_from: int | None = None  # `_sent`, when the flash ceased to take the count
        self._reserved = 0  # `_sent` may reach this before flash must be told
        self._slots: list[list[int]] = []  # [slot, frames]
        self._spent = 0
        self._lapsed = 0  # of those, which would count only if the clock had jumped
        self._steady_from_s = inf  # in monotonic time, when no frame is left from before a possible jump
        self._slot_ends_s = 0.0  # in monotonic time. Until then no frame ceases to count
        self._unproven = TokenBucket(_UNPROVEN_AT_ONCE, 1 / _UNPROVEN_EVERY_S)
        self._kept_for_new = TokenBucket(_LEFT_BY_CALL, 1 / _UNPROVEN_EVERY_S)
        self._owes_answer = False  # to the first call after a visit or a new opening
        self._unproven_s = 0.0  # when the last went, in monotonic time
        self._answered_s = self._probed_s = 0.0  # likewise, of those to a call and to a new probe
        self._resumes_s = 0.0
        self._reported_slot = -1
        self._overpaid_s = 0.0  # by which set-backs have been rounded up to whole slots

    def allow_for_calls(self) -> None:
        self._bulk_budget = BULK_BUDGET - _CALLS_RESERVE

    def watch_clock(self, may_have_jumped: bool) -> None:
        """Note that the radio notices every jump of the clock from now on. Call it again at each."""
        self._steady_from_s = self._clock.monotonic_s + _SLOTS * _SLOT_S * may_have_jumped
        self._slot_ends_s = 0.0

    def recall(self) -> None:
        """Restore the count of sent frames from flash, at a boot.

        Each saved frame is taken to have gone as late as it can have.
        """
        store = self._store
        if len(store.frames) > 2:
            ahead, newest, *counts = store.frames
            for age, frames in reversed(list(enumerate(counts))):
                last_slot = (newest - age + 1) * _SLOTS_SAVED_AS_ONE - 1
                self._add(min(last_slot, self._slot), frames)
            self._slot_ends_s = 0.0
            self._add(self._slot, min(ahead, _RESERVED_MAX, self.frames_left()))
        is_impossible = self.spent() > FRAMES_PER_HOUR  # and would keep the mote from answering the drone
        if is_impossible:
            self._slots, self._spent = [], 0
        # The newest count may be gone, or may never have been written.
        if is_impossible or store.has_stale_state or not (store.is_first_boot or succeeds(store.save_state)):
            self._add(self._slot, max(_BUDGET - self.spent(), 0))
            self._save()

    def note_set_back(self, seconds: float) -> None:
        """Make sent frames count for so many `seconds` longer, because the clock was set back.

        Otherwise a clock that went to and fro would renew the budget.
        """
        slots = ceil((seconds - self._overpaid_s) / _SLOT_S)
        self._overpaid_s += slots * _SLOT_S - seconds
        if slots and self.spent():
            counted, self._slots, self._spent = self._slots, [], 0
            for slot, frames in counted:
                self._add(min(slot + slots, self._slot), frames)
            self._slot_ends_s = 0.0
            self._save()

    def spent(self) -> int:
        """The frames that count against the budget now."""
        if self._clock.monotonic_s >= self._slot_ends_s:
            slot = self._slot
            self._slot_ends_s = (slot + 1.0) * _SLOT_S
            while self._slots and self._slots[0][0] <= slot - _SLOTS:
                self._spent -= self._slots.pop(0)[1]
            self._lapsed = self._sent_by(slot - self._counted_slots())
        if self._unsaved_from is None:
            spent = self._spent - self._lapsed
            return max(spent, _BUDGET) if self._store.is_on_another_board else spent
        return max(self._spent, _BUDGET + min(max(self._sent - self._unsaved_from, 0), self._spent))

    def freed_within(self, seconds: int) -> int:
        """How many sent frames will stop counting against the budget within so many `seconds`."""
        until = self._slot - self._counted_slots() + seconds // _SLOT_S
        return self._sent_by(until) - self._lapsed if self.spent() else 0

    def _counted_slots(self) -> int:
        return _STEADY_SLOTS if self._slot * _SLOT_S >= self._steady_from_s else _SLOTS

    def _sent_by(self, last_slot: int) -> int:
        sent = 0
        for slot, frames in self._slots:
            if slot > last_slot:
                break
            sent += frames
        return sent

    def frames_left(self) -> int:
        return max(_BUDGET - self.spent(), 0)

    def bulk_left(self) -> int:
        return max(self._bulk_budget + self.overdraft - self.spent(), 0)

    @property
    def is_half_spent(self) -> bool:
        return 2 * self.bulk_left() < BULK_BUDGET

    @property
    def is_nearly_spent(self) -> bool:
        """Whether under a quarter of the budget for bulk frames is left, which the mote keeps for its own
        needs.
        """
        return self.bulk_left() < BULK_BUDGET / 4

    def allows(self, is_bulk: bool) -> bool:
        """Whether one more frame may go. A refusal is reported once a minute at most."""
        spent = self.spent()
        if spent < (self._bulk_budget + self.overdraft if is_bulk else _BUDGET):
            return True
        if self._reported_slot != self._slot:
            self._reported_slot = self._slot
            self._telemetry.report(BudgetExhausted(is_bulk_only=spent < _BUDGET))
        return False

    def take_answer(self) -> bool:
        """Whether the budget allows an answer to the drone's call. If so, the frame is charged."""
        self._resume_for_the_drone()
        now_s = self._clock.monotonic_s
        is_early = self._unproven.tokens(int(now_s)) > _UNPROVEN_AT_ONCE - _ANSWERS_AT_ONCE
        is_due = is_early or self._owes_answer or now_s >= self._unproven_s + _ANSWER_EVERY_S
        if not (is_due and self._can_spare_another(self._answered_s) and self._take_earned(_LEFT_BY_CALL)):
            return False
        self._answered_s, self._owes_answer = now_s, False
        return True

    def _can_spare_another(self, last_s: float) -> bool:
        """Whether one more frame may go to the drone although the budget for the mesh is spent.

        The last such frame went at `last_s`. They go ever more slowly, so that some are left when the real
        drone comes.
        """
        apart_s = min((self.spent() - _BUDGET - _LAST_AT_ONCE) * _ANSWER_EVERY_S, _UNPROVEN_EVERY_S)
        return self._clock.monotonic_s >= last_s + apart_s

    def take_unproven(
        self, is_new: bool, is_probe: bool = False, is_latest: bool = True, is_due: bool = False
    ) -> bool:
        """Whether the budget allows a reply to the drone's probe, or to its request to open a visit. If so,
        count it.

        `is_new` says that the mote has not heard this request before, and `is_latest` that it is the newest
        so far (mote/openings.py). `is_due` says that it came at the pace at which a real drone asks.
        """
        if not is_new:
            return self._take_earned(_LEFT_BY_OLD_PROBE if is_probe else _LEFT_BY_OLD_OPENING)
        now_s = self._clock.monotonic_s
        if is_latest:
            left = _LEFT_BY_LATEST_PROBE if is_probe else 0
        else:
            left = _LEFT_BY_NEW_PROBE if is_probe else _LEFT_BY_NEW_OPENING
        # A recording is new only once, so a mote that has frames to spare goes on answering. So does one
        # whose clock has stopped, since it earns nothing and holds no rounds.
        has_stopped = is_due and now_s == self._unproven_s
        is_spared = has_stopped or (is_due and not self.is_half_spent)
        is_too_soon = is_probe and not has_stopped and not self._can_spare_another(self._probed_s)
        if is_too_soon or FRAMES_PER_HOUR - self.spent() <= left:
            return False
        # Where both have one, both pay, so that they earn no more together than each alone.
        has_earned = is_probe and self._take_token(self._unproven, _LEFT_BY_CALL - _LEFT_BY_OLD_OPENING)
        if not (self._take_token(self._kept_for_new, left) or has_earned or is_spared):
            return False
        self._charge_unproven()
        if is_probe:
            self._probed_s = now_s
        else:  # the drone's first opening only finds a mote, and it then calls again
            self._owes_answer = True
        return True

    def _take_earned(self, left: int) -> bool:
        has_room = FRAMES_PER_HOUR - self.spent() > left
        if is_taken := has_room and self._take_token(self._unproven, left - _LEFT_BY_OLD_OPENING):
            self._charge_unproven()
        return is_taken

    def _take_token(self, bucket: TokenBucket, left: int) -> bool:
        self._resume_for_the_drone()
        now_s = int(self._clock.monotonic_s)
        if has_one := bucket.tokens(now_s) >= 1 + left:
            bucket.spend(now_s, 1)
        return has_one

    def _charge_unproven(self) -> None:
        self._unproven_s = self._clock.monotonic_s
        self.charge()
        self.reserve()

    def refund_unproven(self, frames: int) -> None:
        """Give back so many recently charged `frames`, now that they are proved to have gone to the real
        drone.
        """
        self.proofs += 1
        if frames:
            self._kept_for_new.fill()
            self._owes_answer = True
        self._sent -= frames
        for slot in reversed(self._slots):
            refunded = min(slot[1], frames)
            slot[1] -= refunded
            self._spent -= refunded
            frames -= refunded

    def charge(self, frames: int = 1) -> None:
        self._add(self._slot, frames)
        self._sent += frames

    def reserve(self) -> bool:
        """Reserve on flash every frame that has been charged. If this returns False, the last must not be
        sent.
        """
        if self._sent + self.planned <= self._reserved:
            return True
        is_due = self._sent + min(self.planned, _RESERVED_MAX, self.frames_left()) > self._reserved
        return not is_due or self._unsaved_from is not None or self._save()

    def resume(self) -> None:
        """Save the count of frames again, now that a flash which had failed works."""
        if self._unsaved_from is not None:
            self._save()

    def _resume_for_the_drone(self) -> None:
        """Try again at once to write to a flash that has failed, so that the mote can answer the drone.

        The drone may be gone before the next regular try.
        """
        if self._unsaved_from is not None and self._clock.monotonic_s >= self._resumes_s:
            self._resumes_s = self._clock.monotonic_s + _UNPROVEN_EVERY_S
            self._save()

    def _save(self) -> bool:
        ahead = min(max(self._sent, _RESERVED_MIN) + self.planned, _RESERVED_MAX, self.frames_left())
        self._reserved = self._sent + ahead
        newest = self._slot // _SLOTS_SAVED_AS_ONE
        counts = [0] * (_SLOTS // _SLOTS_SAVED_AS_ONE + 2)
        # Frames that have ceased to count are left out, since `recall` takes more than an hour's for damage.
        replaced = min(self._spent - FRAMES_PER_HOUR, self._sent_by(self._slot - _STEADY_SLOTS))
        left_out = max(self._lapsed, replaced)
        for slot, frames in self._slots:
            counts[min(newest - slot // _SLOTS_SAVED_AS_ONE, len(counts) - 1)] += max(frames - left_out, 0)
            left_out = max(left_out - frames, 0)
        self._store.frames = (ahead, newest) + tuple(counts)
        if succeeds(self._store.save_state):
            self._unsaved_from = None
        elif self._unsaved_from is None:
            self._unsaved_from = self._sent
        return self._unsaved_from is None

    @property
    def _slot(self) -> int:
        return int(self._clock.monotonic_s // _SLOT_S)

    def _add(self, slot: int, frames: int) -> None:
        if self._slots and self._slots[-1][0] == slot:
            self._slots[-1][1] += frames
        else:
            self._slots.append([slot, frames])
        self._spent += frames
