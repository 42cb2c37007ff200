"""One item that is damaged or refused, and records that share a time, at real destinations."""

import math
import random
import resource
import shutil
import signal
from contextlib import ExitStack

import pytest

from frostline.analysis import load
from frostline.assessment.office_view import OfficeFile
from frostline.drone.archive.office_file import office_file_of
from frostline.formats.reading import URGENT, describe_reading, reading_id
from frostline.gateway.client import NotStored
from frostline.office.sinks import Undelivered, Webhook
from frostline.office.values import Notice
from frostline.sites.site_file import read_site
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.drone.archives import spoil
from tests.support.office_rig import Broker, Hook, Influx, OfficeRig
from tests.support.ports import free_port
from tests.support.uploads import signed

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore::UserWarning")]

NAME = 'Ridge\'s "top"'
TWO_LOGGERS = f"""
[[borehole]]
name = '''{NAME}'''
every = "1h"
deployment = [
    {{ mote = 2, logger = "upper", depths_m = [0, 0.5] }},
    {{ mote = 2, logger = "lower", depths_m = [5, 10] }},
]
"""
WITHDRAWAL = '[[borehole.correction]]\nname = "swapped"\ndiscard = true\nup_to_revision = 1\n'
DEEP = [depth / 2 for depth in range(40)]
DEEP_ONES = "".join(
    f'[[borehole]]\nname = "{name}"\nevery = "1h"\ndeployment = [{{ mote = 1, depths_m = {DEEP} }}]\n'
    for name in "AB"
)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def office(stack, tmp_path):
    return stack.enter_context(OfficeRig(tmp_path / "ridge", hours_ago=100))


def publishing(office):
    return {one.name.split()[0]: one for one in OfficeFile(office_file_of(office.archive), ()).publishing}


def settle(office):
    wait_until(lambda: not any(one.waiting for one in publishing(office).values()), "nothing waits")


def deep_record(office, name, at_s):
    values = {depth: -round(depth**1.3 / 7, 4) for depth in DEEP}
    return read_site(office.folder / "site.toml")[name].pack(values, office.time_of(at_s))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_influx_has_what_the_export_has_whatever_the_order_of_records_of_one_time(
    stack, office, tmp_path, seed
):
    """Two loggers share a mote. Some rows go in twice, and those of the first revision are withdrawn."""
    rng, influx = random.Random(seed), stack.enter_context(Influx(tmp_path / "influx")).start()
    file, rounds = office.folder / "site.toml", []
    for at_s, text in (200_000, TWO_LOGGERS), (300_000, TWO_LOGGERS + WITHDRAWAL), (310_000, None):
        if text:
            file.write_text(text)
        station, rounds = read_site(file)[NAME], [*rounds, []]
        for hour in range(12):
            for depths in (0, 0.5), (5, 10):
                values = {one: rng.choice([None, -999, -1.5, rng.randrange(9)]) for one in depths}
                if not text and rng.random() < 0.5:
                    continue
                [payload] = station.pack(values, office.time_of(3_600 * hour))
                rounds[-1].append(signed(office.survey, 2, at_s + hour, payload))
    file.write_text(TWO_LOGGERS)
    gateway, first = office.start("--influx", influx.url).gateway(0), rounds[0][: len(rounds[0]) // 2]
    gateway.send(readings=first)
    settle(office)
    file.write_text(TWO_LOGGERS + WITHDRAWAL)
    later = [one for some in rounds for one in some if one not in first]
    rng.shuffle(later)
    for at in range(0, len(later), 10):
        gateway.send(readings=later[at : at + 10])
        settle(office)
    table = load(office.folder).site.series(NAME)
    cells = {(f"{time:%FT%TZ}", depth): one for time, row in table.iterrows() for depth, one in row.items()}
    points = influx.ask("SELECT * FROM borehole")
    assert all((one["flag"] == "good") == (one["value"] is not None) for one in points)
    written = {(one["time"], float(one["depth_m"])): one["value"] for one in points if one["flag"] == "good"}
    assert written == {key: value for key, value in cells.items() if not math.isnan(value)} != {}
    assert not publishing(office)["influx"].set_aside


@pytest.mark.long
@pytest.mark.parametrize("seed", range(2))
def test_one_refused_or_damaged_item_holds_up_no_other_and_is_counted(stack, office, tmp_path, seed):
    rng, hook = random.Random(seed), stack.enter_context(Hook())
    broker = stack.enter_context(Broker(tmp_path / "broker", "message_size_limit 1200")).start().listen()
    influx = stack.enter_context(Influx(tmp_path / "influx")).start()
    (office.folder / "site.toml").write_text(DEEP_ONES + '[[sensor]]\nname = "Crack"\nevery = "1h"\n'
        'field = [{ name = "width", unit = "mm" }]\ndeployment = [{ mote = 5 }]\n')  # fmt: skip
    influx.write(f'sensor value="text" {int(office.time_of(600).timestamp())}000000000')  # so no number fits
    [crack] = read_site(office.folder / "site.toml")["Crack"].pack({"width": 1}, office.time_of(600))
    plain = [office.profile(7, 60 * step, rng.randrange(99) / 8, 0, 0) for step in range(1, 150)]
    long = [signed(office.survey, 1, 600, one) for one in deep_record(office, "A", 600)]
    readings = [*plain, *long, signed(office.survey, 5, 600, crack)]
    rng.shuffle(readings)
    gateway, spoilt = office.start().gateway(0), rng.choice(plain)
    gateway.send(readings=readings)
    office.kill()
    backup = shutil.copytree(office.archive.parent, tmp_path / "backup")
    spoil(office_file_of(office.archive), describe_reading(spoilt)[3])
    office.command += "--mqtt", broker.url, "--influx", influx.url, "--webhook", hook.url
    hook.status = 400
    office.start()
    gateway.send(readings=[signed(office.survey, 8, 60, b"refused", URGENT)])
    wait_until(lambda: publishing(office)["webhook"].set_aside, "the alarm is set aside")
    settle(office)
    counts = {name: one.set_aside for name, one in publishing(office).items()}
    assert counts == {"mqtt": 2, "influx": 2, "webhook": 1}

    def published():
        return {one for message in broker.messages("values") for one in message["readings"]}

    wait_until(lambda: published() >= set(map(reading_id, plain)) - {reading_id(spoilt)}, "the others come")
    assert len(influx.ask("SELECT * FROM borehole WHERE mote = '7' AND depth_m = '0'")) == len(plain) - 1
    said = frostline("status", office.folder).stdout
    assert "2 set aside" in said and "the record of A at" in said and "field type conflict" in said
    hook.status = 200
    frostline("archive", "merge", office.folder, backup)
    wait_until(lambda: hook.posted and reading_id(spoilt) in published(), "what can go now has gone")
    wait_until(lambda: sum(one.set_aside for one in publishing(office).values()) == 2, "the counts add up")


@pytest.mark.parametrize("apart_s", [300, 72 * 3_600])
def test_a_record_is_published_however_far_apart_its_parts_were_taken(stack, office, tmp_path, apart_s):
    broker = stack.enter_context(Broker(tmp_path / "broker")).start().listen()
    (office.folder / "site.toml").write_text(DEEP_ONES)
    (first, *rest), others = (deep_record(office, name, 600) for name in "AB")
    readings = [
        signed(office.survey, 1, 600 + apart_s * (one != first), one) for one in (first, *others, *rest)
    ]
    office.start("--mqtt", broker.url).gateway(0).send(readings=readings)
    wait_until(lambda: {one["station"] for one in broker.messages("values")} == {"A", "B"}, "both come")


def test_the_alarm_of_a_full_disk_waits_for_a_webhook_that_is_down(stack, office):
    hook, rng = stack.enter_context(Hook()), random.Random(1)
    hook.status = 503
    gateway = office.start("--webhook", hook.url).gateway(3)
    limits = resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, (100_000, limits[1]))
    readings = [signed(office.survey, 1, at_s, rng.randbytes(64)) for at_s in range(1_000)]
    with pytest.raises(NotStored, match="507"):
        gateway.send(readings=readings)
    resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, limits)
    gateway.send(readings=readings)
    office.kill(signal.SIGTERM)
    hook.status = 200
    office.start()
    wait_until(lambda: [one["kind"] for one in hook.posted] == ["office_disk_full"], "the alarm comes")


def test_a_missing_file_of_authorities_only_makes_messages_wait(tmp_path):
    fields = {"id": "", "survey": "", "kind": "", "text": "", "time": None, "since": None}
    alarm = Notice(alarm=True, hour=0, motes=[], names=[], **fields)
    with pytest.raises(Undelivered, match=r"gone\.pem"):
        Webhook(f"https://127.0.0.1:{free_port()}", str(tmp_path / "gone.pem")).send([alarm])
