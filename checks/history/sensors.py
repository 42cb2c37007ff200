"""The sensors: they offer readings at a steady rate, and keep asking for their fates."""

import json
import random
import threading
import time
import zlib
from collections import defaultdict

from checks.history.record import DEPTHS_M
from checks.program import attempt

_SHORT_BYTES = 12, 8, 6
_CATCH_UP_HOURS = 0.02  # by which an offer may be late, and still be made
_HELD_ASKED = 60  # at a time, while nothing seals
_URGENT_ASKED_EVERY = 1 / 180  # hours
_URGENT_ASKED_TIMES = 15
_BURST_MISSES = 40  # at most
_SETTLED_ASKED_AT_THE_END = 300  # at each mote


def _profile(time_s, rng):
    """Of temperatures at the survey's depths (docs/formats.md)."""
    values = b"".join(rng.randint(-200_000, 200_000).to_bytes(3, "big", signed=True) for _ in DEPTHS_M)
    body = (int(time_s).to_bytes(4, "big") + values).ljust(60, b"\0")
    return (
        zlib.crc32(",".join(f"{depth:.4f}" for depth in DEPTHS_M).encode() + body).to_bytes(4, "big") + body
    )


class Sensors:
    """`living` gives the boards that are not dead for good."""

    def __init__(self, bench, living):
        self._bench, self._living = bench, living
        self._open, self._settled = defaultdict(list), defaultdict(list)  # readings, by board
        self._held = set()  # or fetched. There may be thousands, so only some are asked for
        self.is_over = threading.Event()

    def offer(self):
        bench, options = self._bench, self._bench.options
        rng, due = random.Random(f"{options.seed} readings"), bench.hour()
        while not self.is_over.is_set():
            step = 1 / (bench.k * options.load)
            bench.sleep_until(due := max(due, bench.hour() - max(step / 2, _CATCH_UP_HOURS)) + step)
            boards = self._living()[: options.sources]
            weights = [place**-options.skew for place in range(1, len(boards) + 1)]
            board = rng.choices(boards, weights)[0] if options.skew else rng.choice(boards)
            length = 64 if rng.random() < options.long else rng.choice(_SHORT_BYTES)
            is_profile = options.gateways and rng.random() < 0.5
            payload = (
                _profile(bench.start_s + round(due * 3600), rng) if is_profile else rng.randbytes(length)
            )
            is_urgent = board.mote < options.all_urgent or rng.random() < options.urgent
            bench.go(self._submit, board, payload.hex(), is_urgent)

    def upload_until(self, end):
        """Now and then one mote is offered readings as fast as it takes them, until it has refused some."""
        bench, every = self._bench, self._bench.options.burst_every
        rng = random.Random(f"{bench.options.seed} bursts")
        while every and (due := bench.hour() + every * rng.uniform(0.3, 1.5)) < end:
            bench.sleep_until(due)
            board, misses = rng.choice(self._living()), rng.randint(1, _BURST_MISSES)
            while misses and bench.hour() < end:
                misses -= not self._submit(board, rng.randbytes(64).hex())

    def follow_fates(self, board):
        """Whenever its counts change, and at least once an hour. Two that have settled are asked for too."""
        bench, pending, settled = self._bench, self._open[board], self._settled[board]
        rng, before, asked = random.Random(f"{bench.options.seed} fates {board.mote}"), None, 0
        was_well, sealed = None, None
        while not self.is_over.is_set() and board in self._living():
            bench.sleep(0.1)
            began, status = bench.now(), board.ask(do="status")
            counts = [status.get(name) for name in ("sealed", "expired", "fetched", "held")]
            counts.append(len(troubles := status.get("troubles", ())))
            if "mote" not in status or (counts == before and bench.hour() < asked + 1):
                continue
            before, asked = counts, bench.hour()
            if "fetched" in status:  # MicroPython's mote, and one of an earlier release, tell less
                facts = {name: status.get(name) for name in ("held", "held_and_erased", "gateway")}
                bench.note("status", began, mote=board.mote, troubles=troubles, **facts)
                if was_well != (was_well := not troubles):
                    bench.go(self._run_status, board)
            asking = list(pending)
            if sealed == (sealed := status.get("sealed")):
                held = [reading for reading in asking if reading in self._held]
                asking = [reading for reading in asking if reading not in self._held]
                asking += rng.sample(held, min(_HELD_ASKED, len(held)))
            for reading in asking:
                if self._fate(board, reading) not in ("pending", None):
                    pending.remove(reading)
                    settled.append(reading)
            for reading in rng.sample(settled, min(2, len(settled))):
                self._fate(board, reading)

    def ask_once_more(self):
        for board in self._living():
            for reading in self._open[board] + self._settled[board][-_SETTLED_ASKED_AT_THE_END:]:
                self._fate(board, reading)

    def _submit(self, board, payload, is_urgent=False):
        began = self._bench.now()
        is_undated = self._bench.options.undated and board.is_paused
        dating = {} if is_undated else {"uptime_s": time.clock_gettime(time.CLOCK_BOOTTIME)}
        mark = {"urgent": True} if is_urgent else {}
        reply = board.ask(do="submit", payload=payload, **dating, **mark)
        facts = {"payload": payload, "reply": reply, "is_undated": is_undated, **mark}
        self._bench.note("submit", began, mote=board.mote, **facts)
        if "refused" in reply:
            began, status = self._bench.now(), board.ask(do="status")
            if "fetched" in status:
                self._bench.note("status", began, mote=board.mote, troubles=status["troubles"])
        if reading := reply.get("reading"):
            self._open[board].append(reading)
            if is_urgent and board.mote >= self._bench.options.all_urgent:
                self._await_the_seal(board, reading)
        return reading

    def _await_the_seal(self, board, reading):
        for _ in range(_URGENT_ASKED_TIMES):
            self._bench.sleep(_URGENT_ASKED_EVERY)
            if self._fate(board, reading) != "pending":
                return

    def _fate(self, board, reading):
        began = self._bench.now()
        if state := (reply := board.ask(do="fate", reading=reading)).get("state"):
            marks = {mark: True for mark in ("held", "fetched", "erased") if reply.get(mark)}
            if marks:
                self._held.add(reading)
            self._bench.note("fate", began, mote=board.mote, reading=reading, state=state, **marks)
        return state

    def _run_status(self, board):
        began = self._bench.now()
        done = attempt("sensor", "status", board.folder, "--json", program=self._bench.program)
        if done.stdout.startswith("{"):
            troubles = json.loads(done.stdout)["troubles"]
            self._bench.note("status", began, mote=board.mote, troubles=troubles, status=done.returncode)
