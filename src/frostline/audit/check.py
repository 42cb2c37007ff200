"""Checking a run's record against every promise (checks/checker.md)."""

from collections.abc import Callable, Iterable
from pathlib import Path

from frostline.audit.evidence import FlightEvidence
from frostline.audit.finding import Finding
from frostline.audit.gateways import has_gateways
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.catching_up import CatchingUp
from frostline.audit.promises.p1_durability import Durability
from frostline.audit.promises.p2_quorum import QuorumDecoding
from frostline.audit.promises.p3_no_loss import NoLoss
from frostline.audit.promises.p4_archive import ArchiveIntegrity
from frostline.audit.promises.p4_integrity import Integrity
from frostline.audit.promises.p5_stale import StaleAnswers
from frostline.audit.promises.p6_budgets import Budgets
from frostline.audit.promises.p7_liveness import Liveness
from frostline.audit.promises.p8_gateways import GatewayService
from frostline.audit.promises.radio_rules import RadioRules
from frostline.audit.record import FlightRow, read_record
from frostline.errors import UserError
from frostline.garbage import seldom_collecting

_CHECKERS = (Durability, QuorumDecoding, NoLoss, Integrity, StaleAnswers, Budgets, Liveness, CatchingUp)
_MOTE_HOURS_WORTH_FORKING = 30_000  # of shares, which take about a second to decode


@seldom_collecting()
def check_run(
    path: Path, jobs: int = 1, say: Callable[[str], None] = lambda _: None, archive: Path | None = None
) -> dict[str, Finding]:
    """Check the run in the folder `path`, and return a finding for each promise, by its number.

    The same folder always gives the same findings.

    Without an `archive` to judge, the run's flights are flown again into a scratch one.
    """
    say("reading the record")
    record = read_record(path)
    if record.was_recovered:
        raise UserError(
            f"{path} was flown with --recover, so its record no longer tells what was owed, and is not"
            " judged. `frostline export` gives each hour's verdict, and `frostline report` what came home"
        )
    return check_history(History(record), record.flights, jobs, say, archive)


def check_history(
    history: History,
    flights: Iterable[FlightRow],
    jobs: int,
    say: Callable[[str], None],
    archive: Path | None = None,
    on_evidence: Callable[[FlightEvidence], None] = lambda _: None,
) -> dict[str, Finding]:
    """Check every promise against the history, and return the findings by promise.

    Only the answers of `flights` are opened, and `on_evidence` is called with the evidence of each.
    """
    checkers: list[Checker] = [
        *(checker(history, jobs) for checker in _CHECKERS),
        ArchiveIntegrity(history, jobs, archive),
    ]
    if has_gateways(history.record):
        checkers.append(GatewayService(history, jobs))
    if history.record.sleeps:
        checkers.append(RadioRules(history, jobs))
    for flight in flights:
        say(f"flight {flight.number}: decoding its answers")
        mote_hours = len(flight.current) * min(flight.at, history.record.survey.window_hours)
        flight_jobs = jobs if mote_hours >= _MOTE_HOURS_WORTH_FORKING else 1
        for checker in checkers:
            checker.prepare(flight, flight_jobs)
        evidence = FlightEvidence(history, flight, flight_jobs)
        on_evidence(evidence)
        # `Integrity` goes last, since it judges the decodes of all the others too.
        for checker in sorted(checkers, key=lambda checker: isinstance(checker, Integrity)):
            say(f'flight {flight.number}: checking "{checker.title}"')
            checker.examine(evidence)
        del evidence  # before the next is read, since a month's takes gigabytes
    for checker in checkers:
        checker.conclude()
    return {checker.promise: checker.finding for checker in checkers}
