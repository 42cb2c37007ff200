"""Finding the hours of a simulated run that may lack a sealed reading, even after all its flights.

A flight's *cover* is the span of time for which it fetched all that sealed. A *gap* is a run of hours that no
cover includes.
"""

from collections.abc import Iterator
from functools import lru_cache
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory

from frostline.audit.record import FlightRow, Record
from frostline.csv_files import read_table
from frostline.drone.archive import ARCHIVE, open_archive
from frostline.drone.coverage import Cover, CoverChain, name_spans, quorum_horizon_s, spans_of
from frostline.drone.whereabouts import archive_at
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S
from frostline.sim.replayed_motes import fly_again


def gaps_of(record: Record) -> Iterator[str]:
    """Yield a sentence on the gaps of the run's own flights, and one on those of an archive in its folder."""
    calendar = Calendar.of(record.survey)
    if spans := gaps_of_flights(record):
        yield f"the flights leave a gap: {name_spans(spans, calendar)} may lack sealed readings"
    if (path := archive_at(record.path)).exists():
        with open_archive(path) as archive:
            if spans := archive.gaps():
                yield f"the drone's archive has a gap: {name_spans(spans, calendar)} may lack sealed readings"


def gaps_of_flights(record: Record) -> list[tuple[int, int]]:
    return _gaps_in(chain_of(record))


def chain_of(record: Record) -> CoverChain:
    """Join the covers of all the run's flights.

    Only an archive can tell whether two covers join, and making one means decoding every flight. So that is
    done only if some cover does not reach back to the survey's start by itself.
    """
    covers = [_cover_of(record, flight) for flight in record.flights]
    chain = CoverChain(covers)
    if record.flights_by_recovery is not None:  # that flight's answers were recorded under the old rosters
        return chain.without_those_before(record.flights_by_recovery)
    if all(cover.since_s in (0, inf) for cover in covers):
        return chain
    return _chain_of_an_archive(record.path, tuple(covers))


@lru_cache(maxsize=1)  # `watch` asks every second, and the covers change only with a flight
def _chain_of_an_archive(run: Path, covers: tuple[Cover, ...]) -> CoverChain:
    with TemporaryDirectory(prefix="frostline-gaps-") as folder:
        path = Path(folder) / ARCHIVE
        for flight in range(len(covers)):
            fly_again(run, flight, path)
        with open_archive(path) as archive:
            return archive.chain()


def _gaps_in(chain: CoverChain) -> list[tuple[int, int]]:
    return spans_of([hour for hour in chain.hours if not chain.is_complete(hour)])


def _cover_of(record: Record, flight: FlightRow) -> Cover:
    """Work out the cover of one flight, from the time since which each mote that answered it has lost
    nothing.
    """
    path = record.path / "flights" / str(flight.number) / "answers.csv"
    horizons_s = dict(read_table(path, lambda row: (int(row["mote"]), _seconds(row["horizon"]))))
    return Cover(round(flight.at * HOUR_S, 5), quorum_horizon_s(record.survey, horizons_s))


def _seconds(hours: str) -> float:
    return round(float(hours) * HOUR_S) if hours else inf
