"""The forest: sheets make the page that the drone decodes, relays can pay, and losses are mended."""

from contextlib import suppress
from random import Random

import pytest

from benchmarks.rate import Case, season
from frostline.formats.batch import BatchName, bodies_of, pack_batch
from frostline.formats.cargo import cargo_of
from frostline.formats.malformed import Malformed
from frostline.formats.reading import sign_reading, source_of
from frostline.formats.survey import Survey
from frostline.mote.events import RoundDecided
from frostline.mote.pages.page import Page
from frostline.mote.settings import check_settings
from frostline.mote.sizes import shape_of
from frostline.mote.thin_bound import PART_BYTES_MAX, choose_with_slack
from frostline.record.mote_events import read_mote_events
from frostline.rivals.forest import messages
from frostline.rivals.forest.allotment import allot, merged
from frostline.rivals.forest.messages import SHEET_BATCHES, TREES_MAX, Allotment, Relay, Spread, Stock
from frostline.rivals.forest.sheet import Sheet, full_sheet, joined_piece, sheet_terms
from frostline.rivals.forest.spreading import Spreading
from frostline.sim.simulator import Simulator
from tests.support.small_mesh import breaches

NAME = bytes(range(1, 8))
SURVEY = Survey("large", 3_000, 800, "forest", bytes(32))
SHAPE = shape_of(SURVEY.config_of(0))


def readings_of(rng, count, record_bytes=64):
    motes = [rng.randrange(40) for _ in range(count)]
    payloads = [rng.randbytes(record_bytes).ljust(64, b"\0") for _ in motes]
    return [
        sign_reading(SURVEY.key_of(one), one, 1, 60, payload)
        for one, payload in zip(motes, payloads, strict=True)
    ]


@pytest.mark.parametrize("batches", [1, 3, 4, 8])
def test_the_pieces_of_the_sheets_are_the_piece_of_the_whole_page(batches):
    rng, config, terms = Random(batches), SURVEY.config_of(0), messages.blank_terms()
    contents = [
        pack_batch(
            SURVEY.mesh_key, BatchName.unpack(NAME + bytes((at, 1))), readings, SHAPE.coefficient_bytes
        )
        for at, readings in enumerate(
            [readings_of(rng, rng.randint(1, SHAPE.readings)) for _ in range(batches)]
        )
    ]
    terms.batches, terms.ids = batches, 3_000
    terms.plan = choose_with_slack(3_000, 0, SHAPE, SURVEY.quorum, PART_BYTES_MAX).number
    terms.symbol_bytes, terms.last_symbol_bytes = (
        SHAPE.symbol_bytes,
        len(contents[-1]) // SHAPE.generation_size,
    )
    page, sheets = Page(config, SHAPE, NAME, terms), []
    for number, size in enumerate(page.sizes_from(0)):
        page.add_batches(number, contents[number].ljust(size, b"\0"))
    for number, first in enumerate(range(0, batches, SHEET_BATCHES)):
        sheets.append(Sheet(config, SHAPE, NAME, sheet_terms(terms, number)))
        sheets[-1].fill(contents[first : first + SHEET_BATCHES])
    for mote in source_of(bodies_of(contents[-1])[0]), 2_999:
        parts = [sheet.sums_and_receipts(sheet.take_piece(mote)) for sheet in sheets]
        assert joined_piece(mote, parts) == page.take_piece(mote)


@pytest.mark.parametrize(("record_bytes", "least"), [(64, 160), (28, 320)])
def test_a_sheet_is_made_only_when_it_is_full(record_bytes, least):
    cargo = [cargo_of(1, one) for one in readings_of(Random(1), 500, record_bytes)]
    count = full_sheet(cargo, SHAPE)
    assert count >= least and not full_sheet(cargo[: count - 1], SHAPE)


@pytest.mark.parametrize("seed", range(20))
def test_no_relay_is_given_more_than_it_can_spare_and_a_free_tree_is_not_left_idle(seed):
    rng = Random(seed)
    relays = [
        Relay(rng.randrange(900), {age: rng.randrange(16, 260) for age in rng.sample(range(2, 20), 3)})
        for _ in range(40)
    ]
    chosen = allot(relays, list(range(20)), 21)
    assert all(sum(one.costs.get(age, 0) for age in chosen) <= one.spare for one in relays)
    assert 1 in chosen and 0 not in chosen


def test_a_tree_that_many_motes_are_not_in_is_given_up_and_a_few_strays_are_named():
    stocks = [Stock() for _ in range(100)]
    for mote, stock in enumerate(stocks):
        stock.strays = {mote: 1 << 5 | (mote < 3) << 7}
    stock = messages.parse_stock(merged(stocks, TREES_MAX).pack())
    assert (stock.unfit, stock.strays) == (1 << 5, {0: 1 << 7, 1: 1 << 7, 2: 1 << 7})


def test_a_damaged_message_is_parsed_or_malformed():
    rng, stock, allotment = Random(1), Stock(), Allotment(6, bytes((1, 4)))
    stock.drafts, stock.relays, stock.strays = [bytes(8)], [Relay(80, {3: 120})], {7: 2}
    allotment.grants, allotment.strays = {b"nonce": 1}, {7: 2}
    spread = Spread(NAME, 9, 2, 3, messages.blank_terms())
    assert messages.parse_allotment(allotment.pack_for([b"nonce"])).grants == {b"nonce": 1}
    assert not messages.parse_allotment(allotment.pack_for([b"other"])).grants
    assert messages.parse_spread(spread.pack_head()).page == NAME
    for parse, raw in (
        (messages.parse_stock, stock.pack()),
        (messages.parse_allotment, allotment.pack_for([b"nonce"])),
        (messages.parse_spread, spread.pack_head()),
    ):
        for _ in range(2_000):
            damaged = bytearray(raw[: rng.randint(1, len(raw))])
            damaged[rng.randrange(len(damaged))] = rng.randrange(256)
            with suppress(Malformed):
                parse(bytes(damaged))


class Site:
    """A hundred motes that read at once every few minutes, and each sheet that they spread."""

    def __init__(self, out, monkeypatch, radio="board", k=1_200):
        self.begun, begin = [], Spreading.begin
        self.simulator = Simulator(season(Case(f"100:{k}:64", 1, 2, radio)), out, "forest")
        check_settings(self.simulator.survey, is_trial=True)

        def note(spreading, head, sheet, strays):
            self.begun.append((head.turn, head.number, head.age, spreading._mote.config.mote))
            begin(spreading, head, sheet, strays)

        monkeypatch.setattr(Spreading, "begin", note)

    def finish(self):
        """Every page seals in its own round, and every promise is kept."""
        self.simulator.run()
        out = self.simulator.folder.path
        pages = [one for _, _, one in read_mote_events(out) if isinstance(one, RoundDecided) and one.batches]
        assert len(pages) >= 5 and {one.outcome for one in pages} == {"SEALED"}
        assert not breaches(out)


@pytest.mark.long
def test_a_page_is_made_by_several_motes_and_spread_over_earlier_trees(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    site.finish()
    last = [one for one in site.begun if one[0] == site.begun[-1][0] - 1]
    assert len({maker for *_, maker in last}) > 1 and len({age for _, _, age, _ in last if age}) > 1
    assert len({one[:2] for one in site.begun}) == len(site.begun)


@pytest.mark.long
@pytest.mark.parametrize(("radio", "k"), [("board", 1_200), ("ideal", 1_120)])
def test_a_sheet_that_is_lost_on_its_tree_is_spread_again_and_its_page_seals(tmp_path, monkeypatch, radio, k):
    """As when a helper takes a batch and dies, so that no sender sees a failure."""
    site, take = Site(tmp_path, monkeypatch, radio, k), Spreading.take

    def lose(spreading, sender, spread):
        lost = next(one[:3] for one in site.begun if one[2]) if spread.age else None
        if (spread.turn, spread.number, spread.age) != lost:
            take(spreading, sender, spread)

    monkeypatch.setattr(Spreading, "take", lose)
    site.finish()
    lost = next(one[:2] for one in site.begun if one[2])
    ages = [one[2] for one in site.begun if one[:2] == lost]
    assert len(ages) == 2 and ages[0] and not ages[1]


@pytest.mark.long
def test_pages_go_on_sealing_when_the_largest_relays_forget_their_trees(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch)
    site.simulator.run_until(0.9)
    forests = [core.rounds._trees for core in site.simulator.mesh.cores.values()]
    for trees in sorted(forests, key=lambda one: -sum(tree.size() for tree in one._trees.values()))[:5]:
        trees._trees.clear()
    site.finish()
