"""The rules of the cc2420 radio and of the board (benchmarks/radio.md), as far as a run's files show them.

The meter's columns must bear each other out, and a sleeping mote must answer the drone.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from frostline.audit.evidence import FlightEvidence
from frostline.audit.promises.base import Checker
from frostline.audit.record import OUTAGES, Mask
from frostline.audit.timeline import RETRIED_CHANCE
from frostline.formats.cc2420 import (
    BYTE_S,
    DRONE_CALL_S,
    LISTEN_MW,
    OVERHEAD_BYTES,
    SAMPLE_S,
    SEND_MW,
    WAKE_MJ,
    WAKE_S,
    air_s,
)
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.mote.link.timed_orders import ACK_BYTES_MAX, WAKE_UP_BYTES
from frostline.record.events import BoardRow, OnTimeRow, RadioRow
from frostline.sim.faults import BROWN_OUT_S

_ROUNDING_MJ = 1e-4
_ROUNDING_S = 1e-6
_STANDBY_PERIOD_S = DRONE_CALL_S + WAKE_S + SAMPLE_S  # the longest that can meet every call
_NO_ROW = "a mote was up, and was not metered"


class RadioRules(Checker):
    """Only a run on those radios is held to them."""

    promise = "R"
    title = "The radio's rules"

    def examine(self, evidence: FlightEvidence) -> None:
        flight = evidence.flight
        history = self.history
        called_at = flight.at - DRONE_CALL_S / HOUR_S - self.record.lag_hours
        if called_at < 0:
            return
        call = history.intervals(called_at, flight.at + self.record.lag_hours)
        was_up: Mask = history.listening[call].min(axis=0)
        was_up &= ~self.record.unreadable_at(flight.at, RETRIED_CHANCE)
        shut_out = history.keys.shut_out(flight.at)
        owed = [
            mote
            for mote in self.record.covered(flight)
            if was_up[mote] and not shut_out[mote] and not self._slips(mote, called_at, flight.at)
        ]
        self.finding.count("answers_owed", len(owed))
        silent = [f"mote {mote}" for mote in owed if mote not in flight.current]
        self.finding.breach(f"{evidence.name}: up for {DRONE_CALL_S:g} s, yet did not answer", silent)

    def conclude(self) -> None:
        record = self.record
        finding = self.finding
        cases: dict[str, list[str]] = defaultdict(list)
        samples = self._standby_samples()
        for row, on in zip(record.radio, record.on_times, strict=True):
            for flaw, detail in self._flaws(row, on, samples.pop((row.hour, row.mote), 0)):
                cases[flaw].append(f"mote {row.mote} in hour {row.hour} {detail}")
        for flaw, row, detail in self._board_flaws() if record.board else ():
            cases[flaw].append(f"mote {row.mote} in hour {row.hour} {detail}")
        cases[_NO_ROW] = [f"mote {mote} in hour {hour}" for (hour, mote), owed in samples.items() if owed > 0]
        for flaw, listed in cases.items():
            finding.breach(flaw, listed)
        finding.breach("more frames received than its neighbours sent", list(self._unsent()))
        if record.radio:
            finding.margin = (
                f"{len(record.radio):,} mote-hours of the meter add up;"
                f" {finding.figures.get('answers_owed', 0):,} answers owed to the drone"
            )

    def _flaws(self, row: RadioRow, on: OnTimeRow, samples: int) -> Iterator[tuple[str, str]]:
        """A frame may span two hours, and each outage may cut one short."""
        energy_mj = SEND_MW * on.tx_s + LISTEN_MW * on.rx_s + WAKE_MJ * on.wakes
        if not math.isclose(row.energy_mj, energy_mj, abs_tol=_ROUNDING_MJ):
            yield "energy is not that of the radio's time", f"has {row.energy_mj:.3f} mJ for {energy_mj:.3f}"
        unpaid_s = _air_s(row.tx_frames, row.tx_bytes) - on.tx_s - air_s(FRAME_BYTES)
        if unpaid_s > _ROUNDING_S and unpaid_s > self._outages_near(row) * air_s(FRAME_BYTES):
            yield "frames sent in too little time", f"sent {row.tx_frames:,} in {on.tx_s:.4f} s"
        if _air_s(row.rx_frames, row.rx_bytes) - on.rx_s - air_s(FRAME_BYTES) > _ROUNDING_S:
            yield "frames received in too little time", f"received {row.rx_frames:,} in {on.rx_s:.4f} s"
        if on.unpaid_frames:
            yield "frames received while not listening", f"received {on.unpaid_frames:,}"
        # A radio that stays on need not wake for the next sample.
        spared = (on.tx_s + on.rx_s) / DRONE_CALL_S
        if on.rx_s + _ROUNDING_S < samples * SAMPLE_S or on.wakes + spared < samples:
            yield (
                "standby is not paid for",
                f"has {on.wakes:,} wakes and {on.rx_s:.4f} s for {samples} samples",
            )

    def _board_flaws(self) -> Iterator[tuple[str, RadioRow, str]]:
        """A frame counts as it begins. So a mote's sending never gets ahead of the frames that explain it."""
        record = self.record
        unexplained_s: dict[int, float] = defaultdict(float)
        for row, on, board in zip(record.radio, record.on_times, record.board_rows, strict=True):
            frames_s = _air_s(row.tx_frames, row.tx_bytes) + board.wake_ups * air_s(WAKE_UP_BYTES)
            # Only the last frame of an hour can be paid in the next.
            so_far_s = max(unexplained_s[row.mote], -air_s(FRAME_BYTES)) + on.tx_s - frames_s
            unexplained_s[row.mote] = min(so_far_s, 0)
            if so_far_s > _ROUNDING_S:
                yield "sent what is neither a counted frame nor a wake-up frame", row, f"for {so_far_s:.6f} s"
            unpaid_s = frames_s - on.tx_s - air_s(FRAME_BYTES) - _ROUNDING_S
            if board.wake_ups and unpaid_s > self._cuts_near(row) * air_s(FRAME_BYTES):
                yield (
                    "wake-up frames sent in too little time",
                    row,
                    f"sent {board.wake_ups:,} in {on.tx_s:.4f} s",
                )
            for flaw, detail in _counted_flaws(row, board):
                yield flaw, row, detail

    def _cuts_near(self, row: RadioRow) -> int:
        """How many frames may have been cut short. Timed orders end at a jump of the clock too."""
        skews = self.history.faults_of(row.mote, ["skew"], row.hour + 1)
        return self._outages_near(row) + sum(skew.at >= row.hour for skew in skews)

    def _outages_near(self, row: RadioRow) -> int:
        outages = self.history.faults_of(row.mote, OUTAGES, row.hour + 1 + BROWN_OUT_S / HOUR_S)
        return sum(fault.at >= row.hour for fault in outages)

    def _standby_samples(self) -> Counter[tuple[int, int]]:
        """By whole hour and mote: the fewest samples that meet every call of the drone while it was up."""
        history = self.history
        hours = math.floor(self.record.hours)
        samples: Counter[tuple[int, int]] = Counter()
        for mote in range(self.record.survey.motes):
            for start, end in history.stretches(history.listening[:, mote]):
                end = min(end - BROWN_OUT_S / HOUR_S, hours)
                for hour in range(math.floor(start), math.ceil(end)):
                    up_s = max(min(end, hour + 1) - max(start, hour), 0) * HOUR_S
                    samples[hour, mote] += math.floor(up_s / _STANDBY_PERIOD_S)
            for skew in history.faults_of(mote, ["skew"]):
                samples[math.floor(skew.at), mote] -= 1
        return samples

    def _slips(self, mote: int, after: float, by: float) -> bool:
        """Whether its clock jumped too little to be noticed, which may put one sample off by as much."""
        skews = self.history.faults_of(mote, ["skew"], by)
        return any(skew.at >= after and abs(skew.hours) * HOUR_S <= DRONE_CALL_S for skew in skews)

    def _unsent(self) -> Iterator[str]:
        """Over the whole run, since an echo may come hours late."""
        sent: Counter[int] = Counter()
        received: Counter[int] = Counter()
        for row in self.record.radio:
            sent[row.mote] += row.tx_frames
            received[row.mote] += row.rx_frames
        within_reach: Counter[int] = Counter()
        for sender, receiver in self.record.links:
            within_reach[receiver] += sent[sender] * (1 + len(self.history.faults_of(sender, ["echo"])))
        for mote, frames in received.items():
            if frames > within_reach[mote]:
                yield f"mote {mote} received {frames:,} of {within_reach[mote]:,}"


def _counted_flaws(row: RadioRow, board: BoardRow) -> Iterator[tuple[str, str]]:
    if board.acks > row.tx_frames:
        yield (
            "acknowledgements are not among the frames",
            f"sent {board.acks:,} of them, and {row.tx_frames:,} frames",
        )
    if board.longest_ack > ACK_BYTES_MAX:
        yield f"an acknowledgement of over {ACK_BYTES_MAX} bytes", f"sent one of {board.longest_ack}"
    if board.unallowed_acks:
        yield "more acknowledgements than the mote allowed", f"sent {board.unallowed_acks:,} more"
    if board.close_frames:
        yield "frames less than a turnaround apart", f"sent {board.close_frames:,}"
    if board.early_orders:
        yield "orders sooner than the processor allows", f"gave {board.early_orders:,}"


def _air_s(frames: int, payload_bytes: int) -> float:
    return (payload_bytes + frames * OVERHEAD_BYTES) * BYTE_S
