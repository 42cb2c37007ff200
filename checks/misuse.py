"""Mistakes that a user would make. Each must get one line, no traceback and the documented status."""

import socket
import time

from checks.program import attempt, call, start

TINY = """name = "tiny"
seed = 5
hours = 2
readings_per_hour = 40
[basin]
motes = 150
[radio]
neighbours = 10
loss = 0.1
[[flight]]
at = 1.9
"""
TRAFFIC = TINY + '[traffic]\nreadings = "given.csv"\n'
LINKS = TINY.replace("neighbours = 10\nloss = 0.1", 'links = "given.csv"')
LAYOUT = TINY.replace("motes = 150", 'layout = "given.csv"')
FAULT = TINY + "[[fault]]\nat = 1\n"
BROKEN = {
    "not TOML": ("hours = = 2", ""),
    "empty scenario": ("", ""),
    "unknown key": ("colour = 1\n" + TINY, ""),
    "hours as text": (TINY.replace("hours = 2", 'hours = "two"'), ""),
    "hours = nan": (TINY.replace("hours = 2", "hours = nan"), ""),
    "k = 0": (TINY.replace("= 40", "= 0"), ""),
    "unknown fault": (FAULT + 'kind = "melt"', ""),
    "unknown mote": (FAULT + 'kind = "destroy"\nmotes = [150]', ""),
    "until before at": (FAULT + 'kind = "crash"\nuntil = 0.5', ""),
    "rollback to the future": (FAULT + 'kind = "rollback"\nuntil = 1.5\nto = 1.8', ""),
    "two selections": (FAULT + 'kind = "destroy"\nmotes = [1]\nfraction = 0.1', ""),
    "missing file": (TRAFFIC.replace("given", "absent"), ""),
    "63-byte reading": (TRAFFIC, "at,mote,payload\n0.5,1," + "00" * 63),
    "65-byte reading": (TRAFFIC, "at,mote,payload\n0.5,1," + "00" * 65),
    "reading not in hex": (TRAFFIC, "at,mote,payload\n0.5,1," + "zz" * 64),
    "short row": (TRAFFIC, "at,mote,payload\n0.5,1"),
    "delivery above 1": (LINKS, "src,dst,delivery\n0,1,1.5"),
    "repeated id": (LAYOUT, "id,x,y\n0,0,0\n0,1,1\n"),
    "outline that is no GeoJSON": (TINY.replace("= 150", '= 150\noutline = "given.csv"'), "[1]"),
}


def tiny_survey(folder):
    """The answers of a small survey, which are foreign to every other."""
    (folder / "tiny.toml").write_text(TINY)
    call("sim", folder / "tiny.toml", "--out", folder / "run")
    return sorted(folder.glob("run/flights/0/*.bin"))


def _is_told(name, *words, status=2, lines=1):
    done = attempt(*words, timeout_s=300)
    said = done.stderr.strip().splitlines()
    is_brief = 1 <= len(said) <= lines and "Traceback" not in done.stderr
    return is_brief and done.returncode == status, f"{name}: exit {done.returncode}, {said[-4:]}"


def mistakes_get_one_line(folder, foreign):
    """`folder` holds the tiny survey, and `foreign` is an answer from another."""
    tiny = folder / "tiny.toml"
    unmade = folder / "unmade"
    answer = folder / "run/flights/0/1.bin"
    for name, (scenario, given) in BROKEN.items():
        (folder / "broken.toml").write_text(scenario)
        (folder / "given.csv").write_text(given + "\n")
        yield _is_told(name, "run", folder / "broken.toml", "--out", unmade)
        yield not unmade.exists(), f"{name}: the refused run wrote something"
    run = "run", tiny, "--out"
    yield _is_told("binary scenario", "sim", answer, "--out", unmade)
    yield _is_told("used folder", *run, folder / "run")
    yield _is_told("folder is a file", *run, tiny)
    yield _is_told("unknown protocol", *run, unmade, "--protocol", "smoke")
    yield _is_told("no time for an hour", *run, unmade, "--hour-seconds", 0)
    yield _is_told("port too high", *run, unmade, "--port", 65530)
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", 0))
        yield _is_told("busy port", *run, unmade, "--port", taken.getsockname()[1])
    with start(folder / "live.log", *run, folder / "live") as live:
        while live.poll() is None and not (folder / "live/survey.toml").exists():
            time.sleep(0.1)
        yield _is_told("folder of a live run", "sim", tiny, "--out", folder / "live")
    yield live.returncode == 0, f"the live run did not go on: exit {live.returncode}"

    good = sorted(answer.parent.glob("*.bin"))[:5]
    (folder / "cut.bin").write_bytes(answer.read_bytes()[:-9])
    decode = "decode", "--survey", folder / "run/survey.toml", "--out"
    for name, file in [("truncated answer", folder / "cut.bin"), ("foreign answer", foreign)]:
        yield _is_told(f"{name} among good ones", *decode, folder / name, *good, file, status=1)
        yield _is_told(f"{name} alone, warned of and refused", *decode, unmade, file, lines=2)
    yield _is_told("missing answer", *decode, unmade, folder / "absent.bin", lines=2)
    yield _is_told("decode into a file", *decode, tiny, answer)
    yield _is_told("scenario as survey", "decode", "--survey", tiny, "--out", unmade, answer)
    yield _is_told("answer as survey", "inspect", "--survey", answer, answer)
