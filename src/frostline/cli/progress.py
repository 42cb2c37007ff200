"""Progress on long work. It goes to the standard error, and off a terminal it mostly shows nothing."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_LOGGED_EVERY_S = 20


@contextmanager
def progress_bar(name: str, hours: float, is_logged: bool = False) -> Iterator[Callable[[float], None]]:
    """Show a progress bar, and yield the function to call with each survey hour reached.

    Off a terminal it prints lines instead if it `is_logged`, and otherwise nothing.
    """
    if is_logged and not sys.stderr.isatty():
        with status_line(is_logged) as say:
            yield lambda hour: say(f"{name}, hour {hour:.1f} of {hours:g}")
        return
    with _bar(name, "hour {task.completed:.1f} of {task.total:g}", hours) as show:
        yield lambda hour: show(hour, hours)


@contextmanager
def counting_bar(name: str, things: str) -> Iterator[Callable[[float, float], None]]:
    """Show a progress bar that counts `things`, and yield the function to call with the number done and
    total.
    """
    with _bar(name, f"{{task.completed:,}} of {{task.total:,}} {things}", 0) as show:
        yield show


@contextmanager
def _bar(name: str, text: str, total: float) -> Iterator[Callable[[float, float], None]]:
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

    console = Console(stderr=True)
    title = TextColumn("{task.description}", markup=False)
    columns = title, BarColumn(), TextColumn(text), TimeRemainingColumn()
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(name, total=total)
        yield lambda done, of: progress.update(task, completed=done, total=of)


@contextmanager
def status_line(is_logged: bool = False) -> Iterator[Callable[[str], None]]:
    """Show one line of status, and yield the function to call with what is being done now.

    Off a terminal it prints a line now and then if it `is_logged`, which is for work that may take hours.
    """
    if is_logged and not sys.stderr.isatty():
        due_s = time.monotonic() + _LOGGED_EVERY_S

        def log(doing: str) -> None:
            nonlocal due_s
            if time.monotonic() >= due_s:
                due_s = time.monotonic() + _LOGGED_EVERY_S
                print(f"frostline: {doing}", file=sys.stderr, flush=True)

        yield log
        return
    if not sys.stderr.isatty():
        yield lambda _doing: None  # without loading rich, for which `decode` has no time
        return
    from rich.console import Console
    from rich.progress import Progress, TextColumn

    console = Console(stderr=True)
    column = TextColumn("{task.description}…", markup=False)
    # Drawn only when told, since workers are forked meanwhile and a thread could leave them a held lock.
    with Progress(column, console=console, transient=True, auto_refresh=False) as progress:
        task = progress.add_task("")
        yield lambda doing: progress.update(task, description=doing, refresh=True)
