"""Faults at random times. Each kind is a method that strikes some boards, lasts some hours, and heals."""

import random
import signal
import threading
import time
from collections import defaultdict
from contextlib import contextmanager
from itertools import combinations
from math import inf

from checks.history.board import NOISE, READS, SYNCS, WRITES

KINDS = "kill,term,pause,cut,split,lossy,wipe,rollback,flip,blocks,clock,disk,flaky,blackout,rolling,emulator"
_OF_ALL = "pause_all", "cut_all", "wipe_all", "rollback_all"
_IN_TURN = "kill_turns", "pause_turns", "cut_turns", "wipe_turns", "rollback_turns"
_OF_A_ROLE = [
    f"{kind}_{role}" for role in ("owner", "relay") for kind in ("kill", "pause", "cut", "wipe", "rollback")
]
_OF_A_VOTER = "kill", "pause", "wipe", "rollback"
_OF_A_BOARD = "copy", "move", "twin"
_OTHERS = "slide", "outage", "misread", "flicker"
MORE_KINDS = ",".join((*_OF_ALL, *_IN_TURN, *_OF_A_ROLE, *_OF_A_BOARD, *_OTHERS))
_OF_LINKS = "split", "lossy", "flicker"
_WIDE = "blackout", "rolling", "emulator", *_OF_LINKS, *_OF_ALL, *_IN_TURN  # these take every board
_WIDE_HOURS = 3  # at most
_LOSE_NOTHING = "kill", "term", "pause", "cut", "disk"
_LOSE_FLASH = "wipe", "rollback"
_TURN_HOURS = 1.3  # in which a round seals
_SLIDE_HOURS = 9  # for which too few motes are left to seal
_LATE_ROUNDS = 2
_FLICKER_HOURS = 1.5 / 60  # for which a link stays as it is
_FLICKER_SHARE = 0.3  # of the links, which are down at any time
_STRANGER_S = 10  # real, that a daemon on another radio is left to run
_RECONNECT_S = 3  # a daemon tries its line every two real seconds


class Faults:
    def __init__(self, bench):
        self._bench, self._options = bench, bench.options
        self.lock = threading.Lock()
        self.busy, self.gone = set(), set()  # boards that a fault has, and boards that are dead for good
        self.buried = set()  # by a slide
        self._planned = 0  # of the busy boards
        self.absentees = []  # which lately missed rounds, but lost nothing. They make the weakest quorum
        self._link_faults = []  # each gives a link's delivery
        self._snapshots = defaultdict(list)
        self._snapshots_of_all = []  # each is of one instant, by board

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

    def strike_until(self, end, series="faults", kinds=""):
        bench, options = self._bench, self._options
        rng = random.Random(f"{options.seed} {series}")
        unfit = (*_OF_LINKS, "clock", "outage", *_OF_A_BOARD) if options.coprocessor else ("emulator",)
        kinds = [kind for kind in (kinds or options.faults).split(",") if kind and kind not in unfit]
        drawn = bench.draw(kinds, rng)
        while bench.hour() < end:
            bench.sleep_until(min(end, bench.hour() + rng.expovariate(1 / options.fault_every)))
            if kinds:
                self._begin(next(drawn), random.Random(rng.random()))

    def strike_the_next_rounds(self, rng):
        """Those of a late seal. Each loses its owner or a relay in mid-turn, and another mote besides."""
        for _ in range(_LATE_ROUNDS if self._options.faults else 0):
            self._begin(rng.choice(_OF_A_ROLE), random.Random(rng.random()), longest=0.5)
            self._begin(rng.choice(_OF_A_VOTER), random.Random(rng.random()), longest=0.5, aim=0)

    @contextmanager
    def holding(self, kind, boards, wait=lambda: None, **fields):
        """For a fault that is planned. It waits until no other has these boards, and then calls `wait`."""
        while True:
            with self.lock:
                if self.busy.isdisjoint(boards):
                    self.busy.update(boards)
                    self._planned += len(boards)
                    break
            time.sleep(0.05)
        try:
            wait()
            with self._on_record(kind, boards, **fields):
                yield
        finally:
            with self.lock:
                self.busy.difference_update(boards)
                self._planned -= len(boards)

    @contextmanager
    def _on_record(self, kind, boards, **fields):
        began, motes = self._bench.now(), [board.mote for board in boards]
        self._bench.note("fault begins", fault=kind, motes=motes, **fields)
        try:
            yield
        finally:
            self._bench.note("fault", began, fault=kind, motes=motes, **fields)

    def _begin(self, kind, rng, longest=inf, aim=1):
        hours = rng.choice([0, 0.1, 0.5, 1, 2, 4, rng.uniform(0, 1.3 * self._options.window)])
        hours = min(hours, longest, self._options.longest, _WIDE_HOURS if kind in _WIDE else hours)
        target = self._bench.await_round(rng, kind.partition("_")[2]) if kind in _OF_A_ROLE else None
        with self.lock:
            free = [board for board in self.living() if board not in self.busy]
            if not free or len(self.busy) - self._planned >= self._options.at_once:
                return
            boards = free if kind in _WIDE else [target if target in free else rng.choice(free)]
            if kind.partition("_")[0] in _LOSE_FLASH and boards[0].mote < self._options.kept:
                kind = kind.replace(kind.partition("_")[0], "kill")
            if kind == "slide":
                boards, hours = rng.sample(free, max(len(free) - self._options.holders, 1)), _SLIDE_HOURS
            self.busy.update(boards)
        for board in free:
            if rng.random() < 0.3 and board.flash.exists():
                self._snapshots[board] = [*self._snapshots[board][-5:], (time.time(), board.image())]
        images = {board: (time.time(), board.image()) for board in free if board.flash.exists()}
        self._snapshots_of_all = [*self._snapshots_of_all[-5:], images]
        self._bench.go(self._play, kind, boards, hours, rng, aim * self._options.aim)

    def _play(self, kind, boards, hours, rng, aim):
        """A fault of all, or in turn, goes on record as the plain faults of which it is made."""
        if rng.random() < aim and kind not in _OF_A_ROLE:
            self._bench.await_round(rng)
        try:
            if kind in _IN_TURN:
                self._in_turn(kind.removesuffix("_turns"), boards, rng)
            else:
                self._strike(kind.partition("_")[0], boards, hours, rng)
        finally:
            if kind in _LOSE_NOTHING:
                self.absentees = [*boards, *self.absentees][:9]
            with self.lock:
                self.busy.difference_update(boards)

    def _strike(self, kind, boards, hours, rng):
        with self._on_record(kind, boards, hours=hours):
            getattr(self, kind)(boards, hours, rng)

    def _in_turn(self, kind, boards, rng):
        """In groups that leave enough to seal. Each misses a round, and then has one."""
        options, order = self._options, rng.sample(boards, len(boards))
        size = max(min(len(boards) - max(options.quorum, options.holders + 1), options.quorum // 3), 1)
        for first in range(0, len(order), size):
            self._strike(kind, order[first : first + size], _TURN_HOURS, rng)
            self._bench.sleep(_TURN_HOURS)

    # Processes

    def kill(self, boards, hours, rng, how=signal.SIGKILL, meanwhile=lambda: None):
        self._bench.kill(*boards, how=how)
        meanwhile()
        self._bench.sleep(hours)
        self._bench.start(*boards)

    blackout = kill

    def slide(self, boards, hours, rng):
        self.buried.update(boards)
        self.kill(boards, hours, rng)
        self.buried.difference_update(boards)

    def term(self, boards, hours, rng):
        self.kill(boards, hours, rng, signal.SIGTERM)

    def rolling(self, boards, hours, rng):
        for board in rng.sample(boards, len(boards)):
            self.kill([board], 0, rng)

    def pause(self, boards, hours, rng):
        for board in boards:
            board.process.send_signal(signal.SIGSTOP)
            board.is_paused = True
        self._bench.sleep(hours)
        for board in boards:
            board.is_paused = False
            board.process.send_signal(signal.SIGCONT)

    def emulator(self, boards, hours, rng):
        self._bench.emulator.kill()
        time.sleep(hours)  # as real seconds, since survey time stands still
        self._bench.start_emulator()
        time.sleep(_RECONNECT_S)

    def clock(self, boards, hours, rng):
        began, jump = self._bench.now(), rng.choice([-1, 1]) * rng.choice([0.03, 0.2, 1, 5, 100])
        boards[0].jump_clock(self._bench.real_s(jump))
        self._bench.note("jump", began, mote=boards[0].mote, hours=jump)

    def outage(self, boards, hours, rng):
        """Its clock jumps while it is down."""
        self.kill(boards, hours, rng, meanwhile=lambda: self.clock(boards, hours, rng))

    # Boards

    def copy(self, boards, hours, rng):
        """A copy of its folder, with or without `bound.toml`, is started on another radio, beside it."""
        began, settings = self._bench.now(), rng.choice(["mote.toml", "*.toml"])
        copy = boards[0].copy_to(self._bench.new_path("copy"), settings)
        copy.radio_serial += 1
        with self._bench.beside(copy):
            time.sleep(_STRANGER_S)
            troubles, reply = copy.ask(do="status").get("troubles", []), copy.ask(do="submit", payload="00")
        self._bench.note("stranger", began, mote=copy.mote, said=" ".join(troubles), reply=reply)

    def twin(self, boards, hours, rng):
        """As `copy`, but the radio has the same address, so both run side by side as the mote."""
        with self._bench.beside(boards[0].copy_to(self._bench.new_path("twin"), "*.toml")):
            self._bench.sleep(hours + 3)

    def move(self, boards, hours, rng):
        """Its flash is tried in a spare board, and then put back."""
        self._bench.kill(*boards)
        self.copy(boards, hours, rng)
        self._bench.start(*boards)

    # Links

    def cut(self, boards, hours, rng):
        if lines := self._bench.lines:
            for board in boards:
                lines.is_cut[board.mote] = True
            self._bench.sleep(hours)
            for board in boards:
                lines.is_cut[board.mote] = False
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

    def flicker(self, boards, hours, rng):
        """Links come and go, for at least an hour."""
        end = self._bench.hour() + max(hours, 1)
        pairs = [frozenset(pair) for pair in combinations(self._bench.boards, 2)]
        while self._bench.hour() < end:
            down = {pair for pair in pairs if rng.random() < _FLICKER_SHARE}
            self._spoil_links(_FLICKER_HOURS, lambda a, b, down=down: frozenset((a, b)) not in down)

    def _spoil_links(self, hours, delivery):
        with self._spoiling(delivery):
            self._bench.sleep(hours)

    def parted(self, side):
        """Only on UDP."""
        return self._spoiling(lambda a, b: (a in side) == (b in side))

    @contextmanager
    def _spoiling(self, delivery):
        self._link_faults.append(delivery)
        self.connect()
        yield
        self._link_faults.remove(delivery)
        self.connect()

    # Flash

    def wipe(self, boards, hours, rng):
        def wipe():
            for board in boards:
                board.flash.unlink()
                (board.folder / "fates.txt").unlink(missing_ok=True)
                self._bench.note("loss", mote=board.mote, how="wipe")

        self.kill(boards, hours, rng, meanwhile=wipe)

    def rollback(self, boards, hours, rng):
        """Several go back to one instant, which none of them can tell from a long crash."""

        def roll_back():
            own = [{boards[0]: snapshot} for snapshot in self._snapshots[boards[0]]]
            choices = self._snapshots_of_all if len(boards) > 1 else own
            for board, (to, image) in rng.choice(choices).items() if choices else ():
                if board in boards:
                    board.flash.write_bytes(image)
                    self._bench.note("loss", mote=board.mote, how="rollback", to=to)

        self.kill(boards, hours, rng, meanwhile=roll_back)

    def flip(self, boards, hours, rng):
        def flip():
            began, bits = self._bench.now(), rng.choice([1, 5, 50, 500])
            boards[0].flip_bits(bits, rng)
            self._note_damage(boards[0], began, how="flip", bits=bits)

        self._damage(boards, hours, rng, flip)

    def blocks(self, boards, hours, rng):
        def lose():
            if streams := boards[0].streams():
                began, count, order = self._bench.now(), rng.choice([1, 1, 2, 4]), rng.choice(streams)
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

    def misread(self, boards, hours, rng):
        """Some reads are wrong with no error, perhaps across a boot, and are then right again."""
        board, began = boards[0], self._bench.now()
        span, byte, one_in = board.draw_span(rng), rng.choice([0xFF, 0xFF, 0, NOISE]), rng.choice([1, 1, 3])
        board.misread(span, byte, one_in)
        if rng.random() < 0.6:
            self.kill(boards, 0, rng)
        self._bench.sleep(hours + 1)
        board.read_truly()
        if rng.random() < 0.5 or board.process.poll() is not None:
            self.kill(boards, 0, rng)
        facts = {"span": [span.start, span.stop], "byte": byte, "one_in": one_in}
        self._note_damage(board, began, how="misread", **facts)

    def _fail_disk(self, board, what, one_in):
        board.fail_disk(what, one_in)
        self._bench.note("disk", mote=board.mote, what=what, one_in=one_in)
