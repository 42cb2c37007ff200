"""Faults at random times. Each kind is a method that strikes some boards, lasts some hours, and heals."""

import random
import signal
import threading
import time
from collections import defaultdict

from checks.history.board import READS, SYNCS, WRITES

KINDS = "kill,term,pause,cut,split,lossy,wipe,rollback,flip,blocks,clock,disk,flaky,blackout,rolling,emulator"
_WIDE = "blackout", "rolling", "emulator", "split", "lossy"  # these strike every board
_WIDE_HOURS = 3  # at most
_LOSE_NOTHING = "kill", "term", "pause", "cut", "disk"
_RECONNECT_S = 3  # a daemon tries its line every two real seconds


class Faults:
    def __init__(self, bench):
        self._bench, self._options = bench, bench.options
        self.lock = threading.Lock()
        self.busy, self.gone = set(), set()  # boards that a fault has, and boards that are dead for good
        self.absentees = []  # which lately missed rounds, but lost nothing. They make the weakest quorum
        self._link_faults = []  # each gives a link's delivery
        self._snapshots = defaultdict(list)

    def living(self):
        return [board for board in self._bench.boards if board not in self.gone]

    def connect(self):
        """Sets every link between boards. Co-processors always hear each other."""
        bench, columns, faults = self._bench, self._options.columns, list(self._link_faults)
        for a in bench.boards if bench.air else ():
            for b in bench.boards:
                places = zip(divmod(a.mote, columns), divmod(b.mote, columns), strict=True) if columns else ()
                is_near = a is not b and all(abs(one - other) <= 1 for one, other in places)
                delivery = min([is_near, *(fault(a, b) for fault in faults)])
                bench.air.link(a.mote, b.mote, delivery * (1 - self._options.loss))

    def strike_until(self, end):
        bench, options = self._bench, self._options
        rng = random.Random(f"{options.seed} faults")
        unfit = ("split", "lossy", "clock") if options.coprocessor else ("emulator",)
        kinds = [kind for kind in options.faults.split(",") if kind and kind not in unfit]
        while bench.hour() < end:
            bench.sleep_until(min(end, bench.hour() + rng.expovariate(1 / options.fault_every)))
            if kinds:
                self._begin(rng.choice(kinds), random.Random(rng.random()))

    def _begin(self, kind, rng):
        hours = rng.choice([0, 0.1, 0.5, 1, 2, 4, rng.uniform(0, 1.3 * self._options.window)])
        hours = min(hours, self._options.longest, _WIDE_HOURS if kind in _WIDE else hours)
        with self.lock:
            free = [board for board in self.living() if board not in self.busy]
            if not free or len(self.busy) >= self._options.at_once:
                return
            boards = free if kind in _WIDE else [rng.choice(free)]
            self.busy.update(boards)
        for board in free:
            if rng.random() < 0.3 and board.flash.exists():
                self._snapshots[board] = [*self._snapshots[board][-5:], (time.time(), board.image())]
        self._bench.go(self._play, kind, boards, hours, rng)

    def _play(self, kind, boards, hours, rng):
        if rng.random() < self._options.aim:
            self._bench.await_round(rng)
        began, motes = self._bench.now(), [board.mote for board in boards]
        self._bench.note("fault begins", fault=kind, motes=motes, hours=hours)
        try:
            getattr(self, kind)(boards, hours, rng)
        finally:
            self._bench.note("fault", began, fault=kind, motes=motes)
            if kind in _LOSE_NOTHING:
                self.absentees = [*boards, *self.absentees][:9]
            with self.lock:
                self.busy.difference_update(boards)

    # Processes

    def kill(self, boards, hours, rng, how=signal.SIGKILL, meanwhile=lambda: None):
        self._bench.kill(*boards, how=how)
        meanwhile()
        self._bench.sleep(hours)
        self._bench.start(*boards)

    blackout = kill

    def term(self, boards, hours, rng):
        self.kill(boards, hours, rng, signal.SIGTERM)

    def rolling(self, boards, hours, rng):
        for board in rng.sample(boards, len(boards)):
            self.kill([board], 0, rng)

    def pause(self, boards, hours, rng):
        boards[0].process.send_signal(signal.SIGSTOP)
        self._bench.sleep(hours)
        boards[0].process.send_signal(signal.SIGCONT)

    def emulator(self, boards, hours, rng):
        self._bench.emulator.kill()
        time.sleep(hours)  # as real seconds, since survey time stands still
        self._bench.start_emulator()
        time.sleep(_RECONNECT_S)

    def clock(self, boards, hours, rng):
        began, jump = self._bench.now(), rng.choice([-1, 1]) * rng.choice([0.03, 0.2, 1, 5, 100])
        boards[0].jump_clock(self._bench.real_s(jump))
        self._bench.note("jump", began, mote=boards[0].mote, hours=jump)

    # Links

    def cut(self, boards, hours, rng):
        if lines := self._bench.lines:
            lines.is_cut[boards[0].mote] = True
            self._bench.sleep(hours)
            lines.is_cut[boards[0].mote] = False
            time.sleep(_RECONNECT_S)
        else:
            mute, deaf = rng.choice([(boards, boards), (boards, boards), (boards, []), ([], boards)])
            self._spoil_links(hours, lambda a, b: a not in mute and b not in deaf)

    def split(self, boards, hours, rng):
        side = rng.sample(boards, rng.randint(1, max(len(boards) // 2, 1)))
        self._spoil_links(hours, lambda a, b: (a in side) == (b in side))

    def lossy(self, boards, hours, rng):
        share = rng.uniform(0.3, 0.8)
        self._spoil_links(hours, lambda a, b: share)

    def _spoil_links(self, hours, delivery):
        self._link_faults.append(delivery)
        self.connect()
        self._bench.sleep(hours)
        self._link_faults.remove(delivery)
        self.connect()

    # Flash

    def wipe(self, boards, hours, rng):
        def wipe():
            boards[0].flash.unlink()
            (boards[0].folder / "fates.txt").unlink(missing_ok=True)
            self._bench.note("loss", mote=boards[0].mote, how="wipe")

        self.kill(boards, hours, rng, meanwhile=wipe)

    def rollback(self, boards, hours, rng):
        def roll_back():
            if snapshots := self._snapshots[boards[0]]:
                to, image = rng.choice(snapshots)
                boards[0].flash.write_bytes(image)
                self._bench.note("loss", mote=boards[0].mote, how="rollback", to=to)

        self.kill(boards, hours, rng, meanwhile=roll_back)

    def flip(self, boards, hours, rng):
        def flip():
            began, bits = self._bench.now(), rng.choice([1, 5, 50, 500])
            boards[0].flip_bits(bits, rng)
            self._note_damage(boards[0], began, how="flip", bits=bits)

        self._damage(boards, hours, rng, flip)

    def blocks(self, boards, hours, rng):
        def lose():
            if order := boards[0].blocks_in_order():
                began, count = self._bench.now(), rng.choice([1, 1, 2, 4])
                blocks = rng.choice(
                    [order[:count], order[-count:], rng.sample(order, min(count, len(order)))]
                )
                boards[0].fill_blocks(blocks, rng.choice([b"\xff", b"\0"]))
                self._note_damage(boards[0], began, how="blocks", blocks=blocks)

        self._damage(boards, hours, rng, lose)

    def _damage(self, boards, hours, rng, harm):
        """While the mote is down, or under its running daemon."""
        if rng.random() < 0.5:
            self.kill(boards, hours, rng, meanwhile=harm)
        else:
            boards[0].process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            harm()
            boards[0].process.send_signal(signal.SIGCONT)

    def _note_damage(self, board, began, **fields):
        self._bench.note("loss", began, mote=board.mote, is_up=bool(board.process), **fields)

    def disk(self, boards, hours, rng, one_in=1):
        self._fail_disk(boards[0], rng.choice([WRITES, SYNCS, READS, WRITES | SYNCS | READS]), one_in)
        self._bench.sleep(hours)
        self._fail_disk(boards[0], 0, 1)
        if boards[0].process.poll() is not None:  # which goes on record
            self.kill(boards, 0, rng)

    def flaky(self, boards, hours, rng):
        self.disk(boards, hours + 3, rng, one_in=rng.choice([3, 10, 30]))

    def _fail_disk(self, board, what, one_in):
        board.fail_disk(what, one_in)
        self._bench.note("disk", mote=board.mote, what=what, one_in=one_in)
