"""Where does the time of a round go? It prints the tables of journal/where-the-time-goes.md.

    python -m benchmarks.turn_times --motes 3000 --rate 800 --hours 3
    python -m benchmarks.turn_times --season snow --grade harsh --from-hour 3 --hours 8

It plays a reference basin on the board, in calm weather or in a `--season` of `benchmarks.weathers`, and
looks into every mote once a second. A *phase* is one crossing of the round's tree. Rounds that begin before
`--from-hour` are left out, since in the first hour the motes find each other.
"""

import argparse
import random
from collections import Counter
from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from tempfile import TemporaryDirectory
from typing import Any

from frostline.compiled import restart_compiled

if __name__ == "__main__":
    restart_compiled()

from benchmarks.main_job import write_traffic
from benchmarks.weathers.seasons import Site, write_season
from frostline.csv_files import rows_of
from frostline.formats.limits import HOUR_S
from frostline.mote.events import RoundDecided
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

PHASES = "joined", "reported", "stored", "voted", "told"
UPWARD = "reported", "voted"
LAST_ROUND_S = 20 * 60  # before the end, so that every counted round can finish
SHORT_OF_FRAMES = 1_000  # of 1,500 an hour
POOR_LINK = 0.5


@dataclass
class Part:
    """One mote's part in one round."""

    parent: int
    depth: int
    spent: int = 0  # the most frames that it had sent in the last hour
    done_s: dict[str, int] = field(default_factory=dict)
    waits: list[tuple[int, str]] = field(default_factory=list)  # what it waited for, from each second on


Round = dict[int, Part]


def phases_done(branch: Any, is_told: bool) -> list[str]:
    is_idle = not (branch.is_reporting() or branch.is_busy)
    has_stored = branch.terms is not None and not branch._wants_piece
    has_reported = branch.terms is not None or (is_idle and branch.wave.depth > 0)
    done = True, has_reported, has_stored, has_stored and is_idle, is_told
    return [phase for phase, is_done in zip(PHASES, done, strict=True) if is_done]


def awaited_by(branch: Any) -> str:
    if branch._transfer or any(child._transfer for child in branch._children):
        return "a neighbour to wake and take a message"
    if branch.terms is None:
        if branch.flood.is_busy:
            return "the flood's pauses and calls"
        return "children's reports" if branch.is_busy else "the page to close and come down"
    if branch._wants_piece:
        return "the page to close and come down"
    return "children's votes" if branch.is_busy else "the other votes, and the outcome"


def look(simulator: Simulator, rounds: dict[bytes, Round], now_s: int) -> None:
    for mote, core in simulator.mesh.cores.items():
        its: Any = core
        for branch in its.rounds._branches:
            parts = rounds.setdefault(branch.wave.name, {})
            part = parts.get(mote) or parts.setdefault(mote, Part(branch.parent, branch.wave.depth))
            if "told" in part.done_s or now_s > part.done_s.get("joined", now_s) + LAST_ROUND_S:
                continue
            for phase in phases_done(branch, its.rounds._stakes.outcome_of(branch.wave.name) is not None):
                if phase not in part.done_s:
                    part.done_s[phase] = now_s
                    part.spent = max(part.spent, its.radio.budget.spent())
            if not part.waits or part.waits[-1][1] != awaited_by(branch):
                part.waits.append((now_s, awaited_by(branch)))


def start_of(parts: Round) -> int:
    return min(part.done_s["joined"] for part in parts.values())


def times_of(parts: Round, phase: str) -> list[int]:
    """In order, from the round's start. Only sources need the outcome, so only they count for that."""
    start_s = start_of(parts)
    done = [part.done_s for part in parts.values() if phase in part.done_s]
    prompt = [one[phase] - start_s for one in done if one[phase] - start_s < LAST_ROUND_S]
    return sorted(prompt)


def slowest_hops(parts: Round, phase: str) -> list[tuple[int, int, int]]:
    """The chain of hops that ended the phase. Each is its seconds, its sender and its receiver."""
    done = {mote: part.done_s[phase] for mote, part in parts.items() if phase in part.done_s}
    done = {mote: at_s for mote, at_s in done.items() if at_s < start_of(parts) + LAST_ROUND_S}
    mote, hops = max(done, key=lambda one: (done[one], parts[one].depth)), []
    if phase in UPWARD:
        mote = min(done, key=lambda one: parts[one].depth)
    for _ in done:
        earlier = [parts[mote].parent] if parts[mote].depth else []
        if phase in UPWARD:
            earlier = [one for one in done if parts[one].parent == mote != one and done[one] <= done[mote]]
        if not (earlier := [one for one in earlier if one in done]):
            break
        sender = max(earlier, key=done.__getitem__)
        hops.append((done[mote] - done[sender], sender, mote))
        mote = sender
    return hops


def cause_of(parts: Round, phase: str, sender: int, receiver: int) -> str:
    """What the parent of that hop mostly waited for meanwhile."""
    from_s, until_s = parts[sender].done_s[phase], parts[receiver].done_s[phase]
    waited_s = waits_within(parts[receiver if phase in UPWARD else sender].waits, from_s, until_s)
    return max(waited_s, key=waited_s.__getitem__, default="nothing")


def waits_within(waits: list[tuple[int, str]], from_s: int, until_s: int) -> Counter[str]:
    waited_s: Counter[str] = Counter()
    for (first_s, what), (last_s, _) in pairwise([*waits, (until_s, "")]):
        waited_s[what] += max(min(last_s, until_s) - max(first_s, from_s), 0)
    return waited_s


def print_phases(rounds: list[Round], links: list[dict[int, float]]) -> None:
    print("| phase | half | 90% | last | last, in the worst round | hops to the last | a usual hop |", end="")
    print(" the slowest hop | whose sender was short of frames | or link poor on channel 0 | it awaited |")
    for phase in PHASES:
        timed = [(parts, times) for parts in rounds if (times := times_of(parts, phase))]
        ends = [median(times[int(part * (len(times) - 1))] for _, times in timed) for part in (0.5, 0.9, 1)]
        chains = [(parts, hops) for parts, _ in timed if (hops := slowest_hops(parts, phase))]
        worst = [(parts, *max(hops)) for parts, hops in chains]
        figures = [
            *ends,
            max(times[-1] for _, times in timed),
            median(len(hops) for _, hops in chains),
            median(seconds for _, hops in chains for seconds, _, _ in hops),
            median(seconds for _, seconds, _, _ in worst),
        ]
        spent = fmean(parts[sender].spent > SHORT_OF_FRAMES for parts, _, sender, _ in worst)
        poor = fmean(links[sender].get(to, 0) < POOR_LINK for _, _, sender, to in worst)
        causes = Counter(cause_of(parts, phase, sender, to) for parts, _, sender, to in worst)
        print(f"| {phase} |", *(f"{one:.0f} |" for one in figures), f"{spent:.0%} | {poor:.0%} |", end=" ")
        print("; ".join(f"{what} ({count})" for what, count in causes.most_common()), "|")


def print_waits(rounds: list[Round]) -> int:
    """Until 90% of the motes have voted. Return the sum of all motes' seconds until then."""
    waited_s: Counter[str] = Counter()
    for parts in rounds:
        start_s, voted = start_of(parts), times_of(parts, "voted")
        end_s = start_s + voted[int(0.9 * (len(voted) - 1))]
        for part in parts.values():
            waited_s += waits_within([(start_s, "the flood to come"), *part.waits], start_s, end_s)
    for what, seconds in waited_s.most_common():
        print(f"| waiting for {what} | {seconds / waited_s.total():.1%} |")
    return waited_s.total()


def fewest_hops(links: list[dict[int, float]], leader: int) -> int:
    """From the leader to the furthest mote, over links that deliver half of their frames."""
    reached, rim, hops = {leader}, {leader}, -1
    while rim:
        rim = {to for mote in rim for to, passes in links[mote].items() if passes >= POOR_LINK} - reached
        reached, hops = reached | rim, hops + 1
    return hops


def print_readings(run: Path, from_hour: int, hours: int) -> None:
    rows = [row for row in rows_of(run / "ledger.csv") if from_hour <= float(row["at"]) < hours - 1]
    waits = sorted(60 * (float(row["sealed_at"] or "inf") - float(row["at"])) for row in rows)
    print(f"a reading seals in {median(waits):.0f} minutes, and the slowest 1% in", end=" ")
    print(f"{waits[int(0.99 * len(waits))]:.0f} or more")


def print_decisions(run: Path, from_hour: int, motes: int) -> None:
    """Of the rounds that over half of the motes joined."""
    events = (event for hour, _, event in read_mote_events(run) if hour >= from_hour)
    pages = [one for one in events if isinstance(one, RoundDecided) and 2 * one.members > motes]
    ends = Counter("sealed" if page.sealed else page.obstacle for page in pages if page.batches)
    print("pages:", "; ".join(f"{end} ({count})" for end, count in ends.most_common()))


def season_of(options: argparse.Namespace, folder: Path) -> ResolvedScenario:
    motes, hours, seed = options.motes, options.hours, options.seed
    if options.season:
        site, radio = Site(motes, options.rate), {"model": "board"}
        return load_scenario(write_season(folder, options.season, site, options.grade, seed, radio, hours))
    traffic = folder / "readings.csv"
    write_traffic(traffic, motes, options.rate, 64, hours, random.Random(seed))
    table = {
        "name": "turn-times",
        "seed": seed,
        "hours": hours,
        "readings_per_hour": 1,
        "basin": {"motes": motes, "shape": "reference"},
        "radio": {"shadowing": options.grade, "model": "board"},
        "traffic": {"readings": str(traffic)},
    }
    season = resolve_scenario(table, folder / "scenario.toml")
    return replace(season, readings_per_hour=options.rate, chosen_quorum=motes * 92 // 300)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in ("motes", 3_000), ("rate", 800), ("from-hour", 1), ("hours", 3), ("seed", 301):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--season")
    parser.add_argument("--grade", choices=("rough", "harsh"), default="rough")
    options = parser.parse_args()
    motes, from_hour, hours = options.motes, options.from_hour, options.hours
    with TemporaryDirectory() as folder:
        season, run = season_of(options, Path(folder)), Path(folder, "run")
        simulator: Any = Simulator(season, run, DEFAULT_PROTOCOL)
        simulator.run_until(from_hour)
        boards = simulator.meter.boards
        before = [(board.processor_s, board.flash_s) for board in boards]
        seen: dict[bytes, Round] = {}
        for now_s in range(from_hour * HOUR_S, hours * HOUR_S):
            simulator.run_until(now_s / HOUR_S)
            look(simulator, seen, now_s)
        simulator.run_until(hours)
        simulator.finish()
        radios = [row for row in rows_of(run / "radio.csv") if int(row["hour"]) >= from_hour]
        print_readings(run, from_hour, hours)
        print_decisions(run, from_hour, motes)
    counted_s = (hours - from_hour) * HOUR_S - LAST_ROUND_S
    rounds = [parts for parts in seen.values() if 2 * len(parts) > motes and times_of(parts, "voted")]
    rounds = [parts for parts in rounds if 0 < start_of(parts) - from_hour * HOUR_S < counted_s]
    links = [dict(its) for its in season.basin.links]
    leaders = [min(parts, key=lambda mote: parts[mote].depth) for parts in rounds]
    depth = median(max(part.depth for part in parts.values()) for parts in rounds)
    print(f"{len(rounds)} rounds, {depth} hops deep, where channel 0 needs", end=" ")
    print(median(fewest_hops(links, leader) for leader in leaders))
    print_phases(rounds, links)
    rounds_s = print_waits(rounds) / len(rounds) * len([1 for one in seen.values() if 2 * len(one) > motes])
    busy_s = {  # all of these hours' work is laid to the rounds, so each is an upper bound
        "sending": sum(float(row["tx_s"]) for row in radios),
        "listening": sum(float(row["rx_s"]) for row in radios),
        "computing": sum(board.processor_s - was_s for board, (was_s, _) in zip(boards, before, strict=True)),
        "on flash": sum(board.flash_s - was_s for board, (_, was_s) in zip(boards, before, strict=True)),
    }
    for what, seconds in busy_s.items():
        print(f"| {what} | {seconds / rounds_s:.3%} |")
    frames = sorted(int(row["tx_frames"]) for row in radios)
    print(
        f"frames in a mote's hour: mean {fmean(frames):.0f}, 99% {frames[int(0.99 * len(frames))]},", end=" "
    )
    print(f"most {frames[-1]}")


if __name__ == "__main__":
    main()
