"""Under a heavy load each page goes to one gateway, and to another if that one cannot send it."""

import pytest

from frostline.csv_files import rows_of
from frostline.mote.pages import context
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.child import Child
from tests.support.small_mesh import breaches, play_mesh

GATEWAYS = 3, 17, 29, 38
MESH = {"motes": 40, "k": 30, "holders": 10, "gateway": [{"mote": mote} for mote in GATEWAYS]}

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def heavy_load(monkeypatch):
    monkeypatch.setattr(context, "HEAVY_READINGS_PER_HOUR", 0)
    monkeypatch.setattr(Branch, "_crowd", lambda *_: [])  # or all overhear the whole page in so small a mesh


def test_one_working_uplink_brings_every_reading_within_an_hour(tmp_path):
    outage = {"at": 0, "kind": "uplink", "until": 4, "motes": [17, 29, 38]}
    play_mesh(tmp_path, hours=4, fault=[outage], **MESH)
    assert not breaches(tmp_path)


def test_uplinks_whose_limits_do_not_suffice_leave_the_pages_to_one_that_does(tmp_path):
    limited = [{"mote": mote, "uplink_bytes_per_hour": 2_500} for mote in GATEWAYS[1:]]
    play_mesh(tmp_path, hours=4, **MESH | {"gateway": [{"mote": GATEWAYS[0]}, *limited]})
    assert not breaches(tmp_path)


def test_a_relay_whose_frames_the_seal_needs_sends_the_page_to_no_child_that_would_get_less(
    tmp_path, monkeypatch
):
    """At 3,700 readings an hour a leader did, because another child with a gateway got the page anyway."""
    chosen, choose = [], Child.choose

    def noting(child):
        chosen.append(child.takes_batches or child.motes() > child._mote.config.quorum // 3)
        choose(child)

    monkeypatch.setattr(Child, "choose", noting)
    monkeypatch.setattr(Branch, "owed_frames", lambda _: 1_500)
    monkeypatch.setattr(Branch, "owed_before", lambda _: 0)
    play_mesh(tmp_path, hours=3, **MESH)
    assert chosen and all(chosen)


def test_relays_that_have_just_the_frames_for_the_page_pass_it_to_a_gateway(tmp_path, monkeypatch):
    """At 3,700 readings an hour each kept a second reserve, and a quarter of the pages found no way."""
    monkeypatch.setattr(Branch, "_spare_frames", lambda branch: 2 * branch._page_readings())
    play_mesh(tmp_path, hours=3, **MESH)
    assert not breaches(tmp_path)


@pytest.mark.parametrize("gateway", GATEWAYS[1:])
def test_pages_reach_a_gateway_while_only_some_motes_know_of_a_heavy_load(tmp_path, monkeypatch, gateway):
    """A flight that raises the survey's rate reaches the motes one by one, and may miss some."""
    resize = context.Context.resize

    def by_halves(mote, *settings):
        resize(mote, *settings)
        mote.is_heavy = mote.config.mote % 2 == 0

    monkeypatch.setattr(context.Context, "resize", by_halves)
    play_mesh(tmp_path, hours=3, **MESH | {"gateway": [{"mote": gateway}]})
    assert not breaches(tmp_path)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_page_goes_on_to_another_gateway_if_the_uplink_fails_just_before_its_upload(tmp_path, seed):
    play_mesh(tmp_path / "calm", hours=1.5, seed=seed, **MESH)
    last = list(rows_of(tmp_path / "calm" / "home.csv"))[-1]
    at, gateway = float(last["home_at"]), int(last["gateway"])
    outage = {"at": at - 5 / 3_600, "kind": "uplink", "until": 2.5, "motes": [gateway]}
    play_mesh(run := tmp_path / "cut", hours=2.5, seed=seed, fault=[outage], **MESH)
    [row] = [row for row in rows_of(run / "home.csv") if row["reading"] == last["reading"]]
    assert int(row["gateway"]) != gateway and float(row["home_at"]) < at + 0.1 and not breaches(run)
