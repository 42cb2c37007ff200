"""Sweeps on this machine's cores, and on a real Dask cluster on loopback."""

import os
import socket
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.audit import sweep as sweep_module
from frostline.audit.sweep import sweep
from frostline.audit.torture.campaign import Method, torture, try_seed
from frostline.audit.torture.draw import DrawnScenario
from frostline.audit.torture.play import in_simulator
from frostline.errors import UserError
from frostline.mote.protocols import DEFAULT_PROTOCOL

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def cluster() -> Iterator[Any]:
    distributed = pytest.importorskip("distributed")
    with distributed.LocalCluster(
        n_workers=2, threads_per_worker=1, host="127.0.0.1", dashboard_address="127.0.0.1:0"
    ) as cluster:
        yield cluster


def test_local_cores_do_every_item_once() -> None:
    assert sorted(sweep(partial(pow, 2), range(9), jobs=2)) == [2**power for power in range(9)]
    assert not list(sweep(abs, []))


@pytest.mark.long
def test_a_seed_on_dask_has_the_outcome_that_it_has_here(cluster: Any, tmp_path: Path) -> None:
    def play(drawn: DrawnScenario, folder: Path) -> None:
        (folder / "process").write_text(str(os.getppid()))
        short = drawn.table | {"hours": 1, "fault": [], "flight": [{"at": 0.9}]}
        short.pop("traffic", None)
        in_simulator(DrawnScenario(short, [], 0), folder, DEFAULT_PROTOCOL)

    [there] = torture(range(1, 2), Method(play), tmp_path / "there", True, None, cluster.scheduler_address)
    here = try_seed(Method(play), tmp_path / "here", True, 1)
    assert there.sealed
    assert (there.failures, there.findings) == (here.failures, here.findings)
    assert (there.folder / "process").read_text() != (here.folder / "process").read_text()


def test_work_whose_worker_dies_is_done_by_another(cluster: Any, tmp_path: Path) -> None:
    def square_or_die(number: int) -> int:
        if number == 3 and not (tmp_path / "died").exists():
            (tmp_path / "died").touch()
            os._exit(1)
        return number * number

    squares = sweep(square_or_die, range(6), scheduler=cluster.scheduler_address)
    assert sorted(squares) == [0, 1, 4, 9, 16, 25]
    assert (tmp_path / "died").exists()


def test_a_worker_with_other_code_refuses(cluster: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sweep_module, "source_digest", lambda: "ours")
    with pytest.raises(UserError, match="has another Frostline"):
        list(sweep(abs, [1], scheduler=cluster.scheduler_address))


def test_an_address_where_no_scheduler_answers(monkeypatch: pytest.MonkeyPatch) -> None:
    pytest.importorskip("distributed")
    monkeypatch.setattr(sweep_module, "_CONNECT_S", 0.2)
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        for address in f"tcp://127.0.0.1:{unused.getsockname()[1]}", "smoke://signals", "nonsense":
            with pytest.raises(UserError, match="give one such as"):
                list(sweep(abs, [1], scheduler=address))


def test_without_dask_the_message_says_how_to_get_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(sys.modules, "distributed", None)
    with pytest.raises(UserError, match=r"frostline\[dask\]"):
        list(sweep(abs, [1], scheduler="tcp://127.0.0.1:8786"))
