"""Holding a run's record against every promise (docs/checking.md)."""

from collections.abc import Callable, Iterable
from pathlib import Path

from frostline.audit.finding import Finding
from frostline.audit.haul import Haul
from frostline.audit.history import History
from frostline.audit.promises.archived import Archived
from frostline.audit.promises.budgets import Budgets
from frostline.audit.promises.catching_up import CatchingUp
from frostline.audit.promises.exact import Exact
from frostline.audit.promises.kept import Kept
from frostline.audit.promises.quorum import Quorum
from frostline.audit.promises.saved import Saved
from frostline.audit.promises.sealing import Sealing
from frostline.audit.promises.unpoisoned import Unpoisoned
from frostline.audit.record import Flight, read_record

_CHECKERS = (Saved, Quorum, Kept, Exact, Unpoisoned, Budgets, Sealing, CatchingUp)


def check_run(
    path: Path, jobs: int = 1, say: Callable[[str], None] = lambda _: None, archive: Path | None = None
) -> dict[str, Finding]:
    """A finding for each promise, by its number. The same folder always gives the same findings.

    Without an `archive` to judge, the run's flights are flown again into a scratch one.
    """
    say("reading the record")
    history = History(read_record(path))
    archived = Archived(history, jobs)
    if archive:
        archived.examine_given(archive)
    findings = check_history(
        history, history.record.flights, jobs, _ignore if archive else archived.examine, say
    )
    archived.conclude()
    return findings | {archived.promise: archived.finding}


def _ignore(_haul: Haul) -> None:
    pass


def check_history(
    history: History,
    flights: Iterable[Flight],
    jobs: int,
    on_haul: Callable[[Haul], None] = _ignore,
    say: Callable[[str], None] = lambda _: None,
) -> dict[str, Finding]:
    """Only the answers of `flights` are opened, and `on_haul` is shown each lot."""
    checkers = [checker(history, jobs) for checker in _CHECKERS]
    for flight in flights:
        say(f"flight {flight.number}: decoding its answers")
        haul = Haul(history, flight)
        on_haul(haul)
        # `Exact` goes last, since it judges the decodes of all the others too.
        for checker in sorted(checkers, key=lambda checker: isinstance(checker, Exact)):
            say(f'flight {flight.number}: checking "{checker.title}"')
            checker.examine(haul)
    for checker in checkers:
        checker.conclude()
    return {checker.promise: checker.finding for checker in checkers}
