"""Whatever the ids of the motes that are there, their leader finds a code that seals, if any does."""

from dataclasses import replace
from itertools import product
from random import Random
from types import SimpleNamespace

import pytest

from frostline.device.flash import ImageFlash
from frostline.formats.malformed import Malformed
from frostline.formats.marks import HERE, HOLDS, PLACES_MAX, SURE
from frostline.formats.packing import pack_integers
from frostline.formats.survey import Survey
from frostline.formats.waves import ABLE, MOTES, SUMS, Forecast, Offer, Terms, parse_offer
from frostline.mote import thin_bound
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.marks import Marks
from frostline.mote.pages.places import GAPS_MAX, gaps_among, place_of, places_for
from frostline.mote.pages.tally import Tally
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.seal_bound import backed_needed, most_silent
from frostline.mote.settings import is_accepted, shaped_to_grow
from frostline.mote.sizes import shape_of
from frostline.mote.store.store import deploy
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import started


def a_code_exists(config, roster: int, present: int) -> bool:
    """By trying every one, with a place for each mote that is present."""
    shape = shape_of(config)
    for (_, slices, sums), per_row in product(thin_bound._thicknesses(shape), range(3)):
        plan = thin_bound.Plan(present, shape, thin_bound._number(per_row, slices, sums, shape.degree))
        spare = thin_bound.spare_holders(config.holders, plan.coding)
        in_service = max(config.deployed, roster)
        if present >= backed_needed(
            in_service, roster, config.quorum, plan.blind_max(), config.holders, spare
        ):
            return True
    return False


def leader_can_seal(context, roster: list[int], present: list[int], has_failed: bool) -> bool:
    config, marks, sums = context.config, Marks(PLACES_MAX), [0] * SUMS
    for mote in present:
        marks.add(mote, HERE | HOLDS | SURE)
    sums[MOTES] = sums[ABLE] = len(present)
    members = sum(1 << mote for mote in roster).to_bytes(max(roster) // 8 + 1, "little")
    tally = Tally(marks, members, max(config.deployed, len(roster)), config.quorum, config.holders)
    wave = SimpleNamespace(turn=2, forecast=Forecast(1, len(roster), 0, 0, 0, 0))
    branch = SimpleNamespace(sums=lambda: sums, marks=marks, cargo=[], wave=wave)
    return Closing(context, branch, tally, has_failed).can_seal


@pytest.mark.long
@pytest.mark.parametrize(
    ("motes", "k", "quorum", "holders"),
    [(6, 6, 3, 3), (12, 72, 6, 4), (20, 120, 10, 7), (30, 180, 15, 10), (45, 270, 23, 15), (56, 800, 40, 8)],
)
def test_where_a_safe_code_can_seal_the_leader_finds_one(motes, k, quorum, holders):
    survey = Survey("swept", motes, k, DEFAULT_PROTOCOL, bytes(32), 12, quorum, holders, flash_bytes=1 << 20)
    assert is_accepted(survey) or is_accepted(replace(survey, link_layer="csl"))  # which carries more
    config, rng, owed, missed = shaped_to_grow(survey).config_of(0), Random(motes), 0, []
    deploy(flash := ImageFlash(b"\xff" * config.flash_bytes), config.flash_bytes)
    context = MoteHost(flash, config=config).mote.rounds._mote
    for size, silent in product(
        range(quorum, motes * 3 // 2, 1 + motes // 20), range(most_silent(quorum) + 1)
    ):
        if not a_code_exists(config, size, size - silent):
            continue
        for highest in size - 1, 254, 300, 30_000:
            scattered = sorted(rng.sample(range(highest + 1), size))
            for roster in [[*range(size - 1), highest]] + [scattered] * (size <= GAPS_MAX):
                owed += 1
                if not leader_can_seal(context, roster, rng.sample(roster, size - silent), owed % 3 == 0):
                    missed.append((size, silent, highest))
    assert owed > 50 and not missed


@pytest.mark.parametrize("seed", range(20))
def test_no_two_motes_of_a_stripe_share_a_place_and_none_that_is_listed_lacks_one(seed):
    rng = Random(seed)
    stripes, motes = rng.choice([1, 1, 3]), sorted(rng.sample(range(600), rng.randrange(1, 200)))
    terms = Terms(Forecast(1, 0, 0, 0, 0, 0))
    terms.heirs, terms.gaps = [1, 2, 3], gaps_among(motes, stripes, rng.choice([1, 5]))
    gaps = parse_offer(Offer(bytes(5), 1, 0, terms).pack()).terms.gaps
    places = [place_of(mote, stripes, gaps) for mote in range(0, motes[-1] + 1, stripes)]
    assert [one for one in places if one >= 0] == list(range(places_for(motes[-1] + 1, stripes, gaps)))
    assert gaps == terms.gaps and all(place_of(mote, stripes, gaps) >= 0 for mote in motes)


@pytest.mark.parametrize("runs", [[3], [3, 7], [0, 1] * (GAPS_MAX + 1)])
def test_gaps_that_do_not_lie_among_the_ids_are_refused(runs):
    with pytest.raises(Malformed):
        places_for(10 if len(runs) < 3 else 1_000, 1, pack_integers(runs))


@pytest.mark.long
@pytest.mark.parametrize("added", [300, 30_000])
def test_a_small_survey_seals_with_a_mote_of_a_high_id_and_any_quorum_decodes(tmp_path, monkeypatch, added):
    site = "--boreholes", 12, "--every", "10min", "--thermistors", 8
    desk = started(tmp_path, monkeypatch, *site, motes=range(12))
    desk.fly("--trust-clock")
    desk.provision("--add", 1, "--first-id", added)
    desk.start(added)
    desk.until(2)
    desk.seal(added)
    desk.fly("--trust-clock", "--roll-call")
    readings = {desk.seal(0), desk.seal(1)}
    desk.kill(*range(13 - desk.hosts[0].config.quorum))
    desk.fly("--trust-clock")
    assert readings <= desk.export()[0]
