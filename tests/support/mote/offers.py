"""Destroy sources, and check that their readings still come home."""

from math import inf

from frostline.audit.check import check_run
from frostline.formats.limits import HOUR_S
from tests.support.mote.schedules import traffic
from tests.support.small_mesh import play_mesh

AMPLE = {"flash_bytes": 1 << 22, "loss": 0.0, "holders": 2}


def destroy(at: float, motes) -> dict:
    return {"at": at, "kind": "destroy", "motes": list(motes)}


def outliving(folder, offers, faults, hours: float, **keys):
    """What the checker makes of promise 3, where mote 0 dies just before the flight at the end."""
    faults = [*faults, destroy(hours - 0.1, [0])]
    keys = AMPLE | {"neighbours": keys["motes"] * 2 // 3} | keys
    play_mesh(
        folder / "run",
        hours=hours,
        traffic=traffic(folder, offers),
        fault=faults,
        flight=[{"at": hours}],
        **keys,
    )
    return check_run(folder / "run")["3"]


def assert_all_home(finding, at_least: int) -> None:
    assert not finding.breaches
    assert finding.figures["home_of_dead_sources"] == finding.figures["owed_of_dead_sources"] >= at_least


def longest_wait_at_a_hub(tmp_path, camps, k=240, **radio):
    ids = range(40)
    (tmp_path / "motes.csv").write_text("id,x,y\n" + "".join(f"{n},{50 * n},0\n" for n in ids))
    links = [f"{a},{b},1\n" for a in ids for b in ids if a != b and (a * b == 0 or (a - b) % camps == 0)]
    (tmp_path / "links.csv").write_text("src,dst,delivery\n" + "".join(links))
    files = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv")} | radio,
        "traffic": traffic(tmp_path, [(number / k, number % 40) for number in range(k, 6 * k)]),
    }
    run = play_mesh(tmp_path / "run", k=k, quorum=20, holders=13, hours=6, **files)
    return max(waits_of(run, 0, 4.5))


def waits_of(run, since: float, until: float) -> list[float]:
    entries = [one for one in run.ledger if since * HOUR_S < one.offer.at_s < until * HOUR_S]
    return [((one.sealed_at_s or inf) - one.offer.at_s) / HOUR_S for one in entries]
