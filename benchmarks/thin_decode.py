"""The decoder of thin shares, on pages made at a desk for 3,000 motes and k = 800.

python -m benchmarks.thin_decode speed        # `frostline decode` on a month, beside raptorq
python -m benchmarks.thin_decode pollution    # how many polluters among a quorum it gets past
"""

import random
import time
from functools import partial
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click

from benchmarks.decode_speed import raptorq_blocks, read_rows, run_command
from benchmarks.pages import Page, answer_file
from frostline.coding.basis import combine
from frostline.drone.pages import PageDecoder
from frostline.formats.reading import describe_reading
from frostline.formats.survey import Survey
from frostline.formats.survey_file import write_survey

K = 800


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--hours", default=720, show_default=True)
@click.option("--pages", "pages_an_hour", default=1, show_default=True, help="Pages an hour.")
@click.option("--dead", default=0, show_default=True, help="Motes that die, evenly over those hours.")
@click.option("--answers", "counts", multiple=True, default=[370, 920], show_default=True)
@click.option("--repeats", default=3, show_default=True)
def speed(hours: int, pages_an_hour: int, dead: int, counts: tuple[int, ...], repeats: int) -> None:
    """The command is timed as a whole process. raptorq has its symbols in memory, and checks nothing."""
    rng, survey = random.Random(1), Survey("month", 3_000, K, "guided", bytes(32), window_hours=hours)
    shares: dict[int, list[tuple[bytes, bytes]]] = {
        mote: [] for mote in rng.sample(range(3_000 - dead), max(counts))
    }
    owed = set()
    for number in range(1, hours * pages_an_hour + 1):
        hour = number / pages_an_hour
        page = Page(survey, K // pages_an_hour, rng, max(hour, 1), int(dead * hour / hours))
        owed.update((name, payload.hex()) for name, _, _, payload in map(describe_reading, page.readings))
        for mote, held in shares.items():
            held += [(page.name, raw) for raw in page.records(mote)]
    with TemporaryDirectory() as scratch:
        run = Path(scratch)
        write_survey(run / "survey.toml", survey)
        files = [run / f"{mote}.bin" for mote in shares]
        for path, mote in zip(files, list(shares), strict=True):
            path.write_bytes(answer_file(survey, mote, shares.pop(mote), hours))
        outs = {f"{count} answers": (run / str(count), files[:count]) for count in counts}
        entrants = {"raptorq": raptorq_blocks(rng, hours)}
        entrants |= {name: partial(run_command, run, *given) for name, given in outs.items()}
        times_s: dict[str, list[float]] = {name: [] for name in entrants}
        for name in [*entrants] * repeats:
            start_s = time.perf_counter()
            entrants[name]()
            times_s[name].append(time.perf_counter() - start_s)
        for name, spent_s in times_s.items():
            line = f"{name}: {median(spent_s):.2f} s ({min(spent_s):.2f} to {max(spent_s):.2f})"
            if name in outs:
                found = {
                    (row["reading"], row["payload"]) for row in read_rows(outs[name][0] / "readings.csv")
                }
                line += f"; {len(owed - found)} of {len(owed):,} readings missing, {len(found - owed)} wrong"
            click.echo(line)


def _polluted(page: Page, mote: int, kind: str, rng: random.Random) -> bytes:
    parts = page.parts(mote)
    if kind == "whole shares":
        return page.share(mote, [rng.randbytes(len(part)) for part in parts])
    error = rng.randbytes(len(parts[0]))
    if kind != "one batch":  # multiples of one error, as when one false frame is mixed again downstream
        error = b"".join(
            combine(bytes((factor,)), bytes(range(1, 7))) for factor in rng.sample(range(1, 256), 2)
        )
    return page.share(mote, [combine(b"\1\1", parts[0] + error), *parts[1:]])


@main.command()
@click.option("--seeds", default=10, show_default=True)
@click.option("--all-answer", is_flag=True, help="All 3,000 motes, and not a quorum.")
def pollution(seeds: int, all_answer: bool) -> None:
    """One page, the polluters' shares first, and no suspects known beforehand."""
    survey = Survey("polluted", 3_000, K, "guided", bytes(32))
    kinds = {
        "whole shares": (1, 30, 90, 140),
        "one batch": (1, 16, 60, 80),
        "related": (1, 16, 60, 80),
        "a subtree": (90, 300, 450),
    }
    if all_answer:
        kinds = dict.fromkeys(("one batch", "related"), (90, 450, 900, 1_200))
    answers = 3_000 if all_answer else survey.quorum
    for kind, counts in kinds.items():
        for count in counts:
            found, start_s = 0, time.process_time()
            for seed in range(seeds):
                rng = random.Random(seed)
                page, motes = Page(survey, K, rng), rng.sample(range(3_000), answers)
                first = rng.randrange(len(motes) - count)
                liars = sorted(motes)[first : first + count] if kind == "a subtree" else motes[:count]
                decoder = PageDecoder(survey, page.name)
                for mote in sorted(motes, key=lambda mote: mote not in liars):
                    decoder.add(mote, _polluted(page, mote, kind, rng) if mote in liars else page.share(mote))
                decoder.solve(at_any_cost=True)
                batch = decoder.batches()[0]
                found += batch.readings == page.batches[0] and batch.polluters == set(liars)
            click.echo(
                f"{kind}, {count} of {answers}: {found} of {seeds} in {time.process_time() - start_s:.0f} s"
            )


if __name__ == "__main__":
    main()
