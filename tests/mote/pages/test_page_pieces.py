"""The pieces that relays cut from a page are the shares that the drone decodes."""

from random import Random

import pytest

from frostline.drone.pages import PageDecoder
from frostline.errors import UserError
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.reading import sign_reading
from frostline.formats.survey import Survey
from frostline.formats.waves import Forecast, Terms
from frostline.mote.pages.page import Page
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import check_settings, longest_window_hours
from frostline.mote.sizes import shape_of
from frostline.mote.thin_bound import PART_BYTES_MAX, choose_with_slack

NAME = bytes(range(7))


@pytest.mark.parametrize(("motes", "absent", "degree"), [(3_000, 0, 1), (3_000, 613, 1), (30_000, 0, 2)])
def test_a_few_hundred_pieces_decode_and_only_sources_get_receipts(motes, absent, degree):
    survey, rng = Survey("large", motes, 800, DEFAULT_PROTOCOL, bytes(32)), Random(1)
    shape, holders = shape_of(survey.config_of(0)), rng.sample(range(motes), 400)
    readings = {
        mote: sign_reading(survey.key_of(mote), mote, 1, 60, rng.randbytes(64)) for mote in holders[:40]
    }
    batch = pack_batch(
        survey.mesh_key, BatchName.unpack(NAME + b"\0\1"), [*readings.values()], shape.coefficient_bytes
    )
    terms = Terms(Forecast(1, motes, 0, 0, 0, 0))
    terms.batches, terms.ids, terms.max_age_hours = 1, motes, 1
    terms.plan = choose_with_slack(motes, absent, shape, survey.quorum, PART_BYTES_MAX).number
    terms.symbol_bytes = terms.last_symbol_bytes = len(batch) // shape.generation_size
    whole, decoder = Page(survey.config_of(0), shape, NAME, terms), PageDecoder(survey, NAME)
    whole.add_batches(0, batch)
    for mote in holders:
        page = Page(survey.config_of(mote), shape, NAME, terms)
        page.add_pieces(whole.take_piece(mote))
        piece = page.take_piece(mote)
        assert page.receipts_in(piece) == ([page.receipt_of(readings[mote])] if mote in readings else [])
        decoder.add(mote, *page.shares_in(piece))
    assert shape.degree == degree and decoder.solve()
    assert decoder.batches()[0].readings == [*readings.values()]


def test_three_pages_an_hour_still_leave_room_for_a_month():
    assert longest_window_hours(Survey("month", 3_000, 800, DEFAULT_PROTOCOL, bytes(32))) >= 720


def test_a_survey_whose_ids_could_pass_two_bytes_is_refused():
    with pytest.raises(UserError, match="35,536 motes at most"):
        check_settings(Survey("vast", 35_537, 800, DEFAULT_PROTOCOL, bytes(32)))
