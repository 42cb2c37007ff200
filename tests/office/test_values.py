"""The message of a record: that it agrees with an export, and that no payload can stop the publishing."""

import math
import random
from contextlib import closing
from datetime import UTC, datetime
from zlib import crc32

import msgspec
import pytest

from frostline.analysis import load
from frostline.drone.archive.office_file import Arrival
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.reading import IN_DOUBT, describe_reading
from frostline.office.core import Memory, Outcome
from frostline.office.sinks import lines_of
from frostline.office.store import Store, begin_archive
from frostline.office.values import Reader
from frostline.sites.records import layouts_in
from frostline.sites.site_file import read_site
from tests.support.office_publisher import Collected, arrive_by_a_wrong_clock, find_the_clock_wrong
from tests.support.office_rig import PROBE, OfficeRig
from tests.support.uploads import signed

pytestmark = pytest.mark.slow

SITE = """
[[borehole]]
name = "Ridge"
every = "1h"
range_c = [-20, 20]
error_codes = [-9.99]
deployment = [{ mote = 1, depths_m = [0, 0.5, 1] }]
correction = [{ name = "bath", depths_m = [0.5], offset = [0.25] }]

[[sensor]]
name = "Crack"
every = "10min"
field = [{ name = "width", unit = "mm" }]
deployment = [{ mote = 2, until = 2001-01-01T00:00:00Z }]
"""


@pytest.fixture
def office(tmp_path):
    office = OfficeRig(tmp_path, hours_ago=100)
    (tmp_path / "site.toml").write_text(SITE)
    office.site = read_site(tmp_path / "site.toml")
    office.reader = Reader("ridge", SurveyMetadata(office.time_of(0), None, PROBE), office.site)
    return office


def message_of(office, raw):
    return office.reader.values_of((Arrival(*describe_reading(raw), office.now_s(), 0),))


@pytest.mark.filterwarnings("ignore:FLAGGED")
def test_published_values_are_those_of_the_archive(office):
    rng, readings = random.Random(1), []
    for hour in range(60):
        values = {one: rng.choice([None, -9.99, 30, round(rng.uniform(-9, 9), 2)]) for one in (0, 0.5)}
        [payload] = office.site["Ridge"].pack(values | {1: hour / 8}, office.time_of(hour * 3_600))
        readings.append(signed(office.survey, 1, hour * 3_600, payload))
    begin_archive(office.archive, office.survey)
    with closing(Store(office.archive, office.survey)) as store:
        store.save(Outcome(readings, [], []), Memory(at_s=office.now_s()))
    table = load(office.folder).site.series("Ridge")
    archived = [
        (time, *(None if math.isnan(one) else one for one in row)) for time, *row in table.itertuples()
    ]
    messages = [message_of(office, raw) for raw in readings]
    assert [(datetime.fromisoformat(one.time), *one.values.values()) for one in messages] == archived
    flags = {flag for one in messages for flag in one.flags.values()}
    assert flags == {"good", "missing", "error_code", "out_of_range"}


def test_a_record_that_is_submitted_again_has_the_same_id(office):
    [payload] = office.site["Ridge"].pack({0: 1}, office.time_of(60))
    first, again = (message_of(office, signed(office.survey, 1, at_s, payload)) for at_s in (60, 9_000))
    assert first.id == again.id and first.readings != again.readings


@pytest.mark.parametrize(("at_s", "salt"), [(600, IN_DOUBT), (10**8, 2), (0, 2)])
def test_a_profile_without_a_sure_time_has_no_value_and_no_point(office, at_s, salt):
    message = message_of(office, signed(office.survey, 7, at_s, PROBE.pack([1, 2, 3]), salt))
    assert message.time_in_doubt and set(message.values.values()) == {None} and not list(lines_of(message))


def test_any_payload_that_passes_a_layouts_check_makes_a_message(office):
    rng, old = random.Random(2), datetime(2000, 1, 1, tzinfo=UTC)
    samples = [*office.site["Ridge"].pack({0: 1}, old), *office.site["Crack"].pack({"width": 1}, old)]
    layouts = layouts_in([*samples, PROBE.pack([1, 2, 3])]).tolist()
    for _ in range(600):
        time_s = rng.choice([0, 1, 2**32 - 1, office.survey.start_unix_s + 60, rng.getrandbits(32)])
        rest = rng.choice([rng.randbytes(rng.randrange(56)), b"\xff" * 55, b"\x80" * 55])
        body = (time_s.to_bytes(4) + bytes([rng.choice([0, 0, 0, 1, 255])]) + rest).ljust(60, b"\0")
        payload = (crc32(body) ^ rng.choice(layouts)).to_bytes(4) + body
        raw = signed(office.survey, rng.randrange(4), rng.choice([0, 60, 10**9]), payload)
        one = Arrival(*describe_reading(raw), 100, 0)
        if office.reader.other_parts(one):
            assert not office.reader.completed_by(one, [one])
            continue
        message = office.reader.values_of((one,))
        assert msgspec.json.decode(msgspec.json.encode(message))["readings"] == [one.reading]
        assert len(list(lines_of(message))) == len(message.values) * (not message.time_in_doubt)


def test_an_impossible_time_is_in_doubt_though_no_value_is_good(office):
    [payload] = office.site["Ridge"].pack({0: -9.99}, office.time_of(10**9))
    message = message_of(office, signed(office.survey, 1, 600, payload))
    assert message.time_in_doubt and not list(lines_of(message))


def test_a_row_that_is_no_stations_is_not_published_under_a_stations_name(office):
    metadata = SurveyMetadata(office.time_of(0), None, PROBE, None, ["Relay", "Ridge"])
    office.reader = Reader("ridge", metadata, office.site)
    assert [message_of(office, office.profile(mote, 600, 1, 2, 3)).station for mote in (0, 1)] == [
        "Relay",
        "1",
    ]


def test_a_time_that_a_flight_has_put_in_doubt_is_published_so(tmp_path):
    arrive_by_a_wrong_clock(archive := tmp_path / "archive.sqlite")
    find_the_clock_wrong(archive)
    messages = Collected().catch_up(archive)
    assert [(one.time_in_doubt, one.values["0"]) for one in messages] == [(False, 1), (True, None)]
