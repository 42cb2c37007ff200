"""Load real daemons with readings, flights and faults, record it all, and exit 1 if a promise was broken.

The seed fixes the readings, faults and flights that are drawn. It cannot fix the processes' timing.
"""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

from checks.history import faults, flights, keeping, landslide
from checks.history.judge import report
from checks.history.load import play
from checks.history.mutations import report_mutations
from checks.history.record import FLASH_BYTES, read_record

_SETTINGS = [
    ("seed", 1, "Of all that is drawn."),
    ("motes", 8, "At the start."),
    (
        "micro",
        0,
        "So many of those run under MicroPython. That takes co-processors, whose lines are not cut.",
    ),
    ("k", 24, "Readings an hour. At 28 a flash fills in about 70 hours."),
    ("quorum", 4, "Motes that must decode."),
    ("holders", 3, "Motes that a seal needs."),
    ("window", 12, "In hours."),
    ("flash-bytes", FLASH_BYTES, "Of each mote."),
    ("record-bytes", 0, "Of `survey new`, for a rate that takes short records. Give --long 0 with it."),
    ("protocol", "", "Of `survey new`, if not its default."),
    ("speed", 600, "Survey seconds to a real one."),
    ("hours", 30.0, "Of faults."),
    ("loss", 0.05, "On every link."),
    ("load", 0.95, "The share of k that is offered."),
    ("sources", 99, "Only so many motes take readings."),
    ("skew", 0.0, "The nth mote's share of the readings goes as n to the minus this."),
    ("burst-every", 0.0, "Hours between uploads that go on until their mote refuses. With 0, none."),
    ("long", 0.4, "The share of payloads that have all 64 bytes. The others have 6 to 12."),
    ("columns", 0, "Of a grid of motes. With 0 all are within reach."),
    ("faults", faults.KINDS, f"The kinds to draw from. There are also {faults.MORE_KINDS}."),
    ("fault-every", 2.0, "In hours."),
    ("aim", 0.5, "The share of faults that wait for a round."),
    ("aim-within", 200.0, "Those strike within so many survey seconds of its start."),
    ("longest", 999.0, "The hours that a fault may last."),
    ("at-once", 3, "No fault begins while so many motes have one."),
    (
        "flights",
        flights.KINDS,
        f"The kinds to draw from. There are also restore,lose,{','.join(keeping.KINDS)}.",
    ),
    ("fly-every", 0.0, "In hours. With 0, a third of the window."),
    (
        "later-k",
        0,
        "What `survey change` makes k, a quarter of the way through the faults. With 0, it stays.",
    ),
    ("later-window", 0, "What it makes the window then."),
    ("earlier", "", "The program of an earlier release, which begins the survey and is then upgraded."),
    ("earlier-hours", 14.0, "Of kills, pauses and cuts under that release."),
    ("landslides", "", f"How each of a series ends: {','.join(landslide.ENDS)}."),
    ("buried", 4, "So many motes fall silent in each. At a quorum, nothing seals."),
    ("wait-hours", 12.0, "For which they stay so."),
    ("shifts", 0, "So many times, newcomers replace some of the few motes that a landslide has left."),
    ("spared", 2, "No landslide takes the first so many motes: the busiest, and then the gateways."),
    ("kept", 0, "The first so many are killed in place of a wipe or a rollback, so their flashes fill."),
    ("urgent", 0.0, "The share of readings that is marked as urgent."),
    ("all-urgent", 0, "The sensors of the first so many motes mark every reading."),
    ("gateways", 0, "So many motes, from the third on, are gateways to an office. Only on UDP."),
    ("uplink-bytes", 0, "An hour, of each gateway. With 0, there is no limit."),
    ("outage-every", 0.0, "Hours between faults of the office, its broker, the uplinks and the gateways."),
    ("probe-every", 8.0, "Hours between tests of a bare quorum."),
]


def parse():
    parser = argparse.ArgumentParser(prog="python -m checks.history", description=__doc__)
    for name, default, text in _SETTINGS:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{text} [{default}]")
    parser.add_argument("--coprocessor", action="store_true", help="Radios that sleep, in place of UDP.")
    parser.add_argument("--eui64s", action="store_true", help="Provision as for devices. Only on UDP.")
    parser.add_argument("--undated", action="store_true", help="Offers to a paused daemon give no uptime_s.")
    parser.add_argument(
        "--in-order", action="store_true", help="Faults and flights take their kinds in turn."
    )
    parser.add_argument("--by-restart", action="store_true", help="Motes get --later-k from new folders.")
    parser.add_argument("--tend", action="store_true", help="Check the archive and renew one export, often.")
    parser.add_argument("--witness", action="store_true", help="Count the mechanisms that motes reach.")
    parser.add_argument("--control", action="store_true", help="No faults, and plain flights.")
    parser.add_argument("--out", help="A new folder for the record. By default one is made in runs/.")
    parser.add_argument("--judge", metavar="DIR", help="Play nothing, and judge this record again.")
    parser.add_argument("--mutate", metavar="DIR", help="Spoil this clean record, to test the rules.")
    parser.add_argument("--only", default="", metavar="IDS", help="Of those mutations, as in G,H2.")
    options = parser.parse_args()
    if options.control:
        options.faults, options.flights = "", "plain"
    return options


def new_folder(out):
    if out:
        Path(out).mkdir(parents=True)
    else:
        Path("runs").mkdir(exist_ok=True)
    return Path(out or tempfile.mkdtemp(prefix="history-", dir="runs")).absolute()


def main():
    options = parse()
    if options.mutate:
        return report_mutations(read_record(Path(options.mutate)), options.only)
    if options.judge:
        return report(read_record(Path(options.judge)))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the daemons are ended too
    root = new_folder(options.out)
    print(f"Recording in {root}", flush=True)
    play(root, options)
    return report(read_record(root))


sys.exit(0 if main() else 1)
