"""One piece of work on many seeds or sizes: on this machine's cores, or on a Dask cluster given its address.

The work and its items must pickle, and give the same result wherever they run. So a Dask worker whose
Frostline differs from ours refuses the work, rather than report on other code.
"""

import logging
import multiprocessing
import signal
import sys
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from socket import gethostname
from typing import TypeVar

from frostline.audit.workers import cores
from frostline.compiled import source_digest
from frostline.errors import UserError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_CONNECT_S = 10
_TIDYING_S = 10


def sweep(
    work: Callable[[_Item], _Result],
    items: Sequence[_Item],
    jobs: int | None = None,
    scheduler: str | None = None,
) -> Iterator[_Result]:
    """Results as they come. `jobs` is for this machine, and all its cores by default."""
    if scheduler:
        yield from _on_dask(work, items, scheduler)
    elif items:
        workers = min(jobs or cores(), len(items))
        with multiprocessing.get_context("fork").Pool(workers, _leave_ctrl_c_to_the_parent) as pool:
            yield from pool.imap_unordered(work, items)
            pool.close()  # since an idle worker can miss a signal that comes just as it begins to wait
            pool.join()


def _leave_ctrl_c_to_the_parent() -> None:
    """The parent then ends each worker, which tidies up on its way out."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, _exit)


def _exit(number: int, _frame: object) -> None:
    signal.alarm(_TIDYING_S)  # a finalizer that happens to be running would swallow the exception
    raise SystemExit(128 + number)


def _on_dask(work: Callable[[_Item], _Result], items: Sequence[_Item], scheduler: str) -> Iterator[_Result]:
    try:
        import distributed
    except ImportError:
        raise UserError("--scheduler needs Dask; run `pip install 'frostline[dask]'`") from None
    logging.getLogger("distributed").setLevel(logging.CRITICAL)  # or each trouble below adds a traceback
    try:
        distributed.comm.get_address_host_port(scheduler)  # a client with a bad address hangs as it closes
        client = distributed.Client(scheduler, timeout=_CONNECT_S, set_as_default=False)
    except (OSError, ValueError):
        raise UserError(
            f"no Dask scheduler answers at {scheduler!r}; give one such as tcp://HOST:8786"
        ) from None
    with client:
        if not client.nthreads():
            print(f"frostline: waiting for a worker to join {scheduler}", file=sys.stderr)
        futures = client.map(partial(_with_same_code, source_digest(), work), items, pure=False)
        try:
            for future in distributed.as_completed(futures, loop=client.loop):
                yield future.result()
        except distributed.KilledWorker:
            raise UserError("one piece of work killed several Dask workers; give them more memory") from None
        except distributed.CancelledError:
            raise UserError(f"the Dask scheduler at {scheduler} dropped the work; is it still up?") from None
        except (ImportError, RuntimeError) as error:
            missing = error.__cause__ or error  # a scheduler wraps what a worker does not
            if not isinstance(missing, ImportError):
                raise
            raise UserError(
                f"the Dask cluster cannot load the work: {missing}; see docs/simulate.md"
            ) from None


def _with_same_code(digest: str, work: Callable[[_Item], _Result], item: _Item) -> _Result:
    if digest != source_digest():
        raise UserError(f"the Dask worker on {gethostname()} has another Frostline; update it and restart it")
    return work(item)
