"""This version's daemons and drone, on the files that those of release 0.2.0 left (journal/upgrade.md).

`make upgrade` writes such files, and also plays what needs both releases' programs.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from checks.bench.rig import WITH_A_WRONG_CLOCK
from checks.upgrade.site import SPEED, Site, run
from checks.upgrade.steps import all_at_once, bare_quorums_decode
from frostline.device.key_watch import KeyWatch
from frostline.formats.frames import KINDS, Hello

KEPT = Path(__file__).with_name("earlier") / "0.2.0.tar.gz"


@pytest.fixture
def site(tmp_path_factory) -> Iterator[Site]:
    """With its clock set back to just after the last reading. A socket's path must be short."""
    (folder := tmp_path_factory.mktemp("up") / "site").mkdir()
    run(["tar"], "-xzf", KEPT, "--no-same-owner", "-C", folder)
    with Site(folder) as site:
        site.lead_s = (site.readings[-1].accepted_at + 0.25 - site.hour) * 3600 / SPEED
        yield site


def program_at(site: Site) -> tuple[object, ...]:
    return sys.executable, "-c", WITH_A_WRONG_CLOCK, site.lead_s


@pytest.mark.longest
def test_an_upgrade_loses_no_reading(site: Site) -> None:
    new = program_at(site)
    assert (len(site.export(new)), len(site.that_are("sealed")), len(site.that_are("pending"))) == (6, 18, 6)
    assert list(all_at_once(new, site)) == []


@pytest.mark.longest
def test_a_planted_loss_is_noticed(site: Site) -> None:
    """One half loses its flashes. It then lacks all that the drone had not fetched, and its own pending."""
    new = program_at(site)
    fetched = site.export(new)
    for mote in site.quorums[0]:
        (site.home(mote) / "flash").unlink()
    lost = [one for one in site.readings if one.fate == "sealed" or one.mote in site.quorums[0]]
    assert list(bare_quorums_decode(new, site, "planted")) == [
        f"planted-0 lacks {one.id}, which is {one.fate}" for one in lost if one.id not in fetched
    ]


def test_a_mote_that_understands_no_hello_names_the_release_as_a_cause() -> None:
    watch = KeyWatch({})
    for _ in range(5):
        watch.note_frame(1, bytes([KINDS.index(Hello)]), is_authentic=False)
    [trouble] = watch.troubles()
    assert "another release" in trouble
