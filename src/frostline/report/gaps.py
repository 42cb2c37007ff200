"""The hours of which a run's flights, taken together, cannot say that they lack no sealed reading."""

from collections.abc import Iterator
from math import inf

from frostline.audit.record import FlightRow, Record
from frostline.csv_files import read_table
from frostline.drone.archive import open_archive
from frostline.drone.coverage import Cover, CoverChain, best_cover, name_spans, spans_of
from frostline.drone.verdicts import window_start_s
from frostline.formats.survey import HOUR_S


def gaps_of(record: Record) -> Iterator[str]:
    """In words: those of the run's own flights, and those of an archive that `frostline fly` left there."""
    if spans := gaps_of_flights(record):
        yield f"the flights leave a gap: {name_spans(spans)} may lack sealed readings"
    if (path := record.path / "drone" / "archive.sqlite").exists():
        with open_archive(path) as archive:
            if spans := archive.gaps():
                yield f"the drone's archive has a gap: {name_spans(spans)} may lack sealed readings"


def gaps_of_flights(record: Record) -> list[tuple[int, int]]:
    chain = chain_of(record)
    return spans_of([hour for hour in chain.hours if not chain.is_complete(hour)])


def chain_of(record: Record) -> CoverChain:
    covers: list[Cover] = []
    for flight in record.flights:
        covers.append(_cover_of(record, flight, covers[-1].until_s if covers else 0))
    return CoverChain(covers)


def _cover_of(record: Record, flight: FlightRow, covered_until_s: float) -> Cover:
    """A run's flight takes all that each mote has, so the motes' horizons are enough to tell."""
    path = record.path / "flights" / str(flight.number) / "answers.csv"
    horizons_s = dict(read_table(path, lambda row: (int(row["mote"]), _seconds(row["horizon"]))))
    in_round_s = dict(read_table(path, lambda row: (int(row["mote"]), int(row["in_round_s"]))))
    at_s = round(flight.at * HOUR_S, 5)
    needed_s = min(covered_until_s, window_start_s(record.survey, at_s))
    return best_cover(record.survey, at_s, horizons_s, in_round_s, needed_s)


def _seconds(hours: str) -> float:
    return round(float(hours) * HOUR_S) if hours else inf
