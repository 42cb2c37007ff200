"""The rig for real daemons, as a history needs it: a daemon may exit as it boots, and runs under shim.c."""

import sys
from pathlib import Path

from checks.daemon_rig import DaemonRig
from checks.program import PROGRAM, wait_until

_PATIENCE_S = 60
_CHECKOUT = Path(__file__).parents[2]


class BoardDaemons(DaemonRig):
    """The daemons of some boards of a `Bench`, no two with one id. `radio_of` names each mote's radio."""

    def __init__(self, bench, radio_of, is_twin=False):
        super().__init__(bench.root, bench.root, self._command, _PATIENCE_S)
        self._bench, self._radio_of, self._is_twin = bench, radio_of, is_twin
        self._boards = {}

    def boot(self, *boards):
        """Launch their daemons, and give each board its `process`."""
        for board in boards:
            self._boards[board.mote] = board
            self.launch([board.mote])
            board.process = self.running[board.mote]

    def await_boot(self, board):
        wait_until(lambda: self.is_up(board.mote), "a daemon answers", _PATIENCE_S)

    def is_up(self, mote):
        """One that has exited is not waited for. The record has its status."""
        return self.running[mote].poll() is not None or self.answers(mote)

    def answers(self, mote):
        return self._boards[mote].answers()

    def log_path(self, mote):
        return self._boards[mote].log

    def process_options(self, mote):
        if self._is_micro(mote):
            return {"cwd": _CHECKOUT}
        environment = self._bench.shimmed(self._boards[mote], self._is_twin)
        if self._is_witnessed():
            environment |= {"PYTHONPATH": str(_CHECKOUT)}
        return {"cwd": self._bench.root, "env": environment}

    def _is_witnessed(self):
        return self._bench.options.witness and self._bench.program == PROGRAM

    def _is_micro(self, mote):
        return mote < self._bench.options.micro and self._radio_of == self._bench.radio

    def _command(self, mote):
        bench, board = self._bench, self._boards[mote]
        if self._is_micro(mote):
            line = bench.root / f"line{mote}.sock"
            return sys.executable, "-m", "checks.history.micro_mote", board.folder, line
        radio = bench.with_eui64(self._radio_of(mote), board)
        program = (sys.executable, "-m", "checks.witness") if self._is_witnessed() else (bench.program,)
        return *program, "mote", board.folder, "--radio", radio, *board.options
