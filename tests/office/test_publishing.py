"""Values and alarms, as a real Mosquitto, a real InfluxDB and a webhook get them."""

import random
import signal
import threading
from contextlib import ExitStack
from datetime import datetime
from ipaddress import ip_address
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from frostline.formats.reading import URGENT, reading_id
from frostline.office.core import Memory
from frostline.office.publisher import Publisher
from frostline.office.store import Destination, Store, begin_archive
from frostline.sites.site_file import read_site
from tests.support.bench import wait_until
from tests.support.commands import frostline
from tests.support.office_rig import Broker, Hook, Influx, OfficeRig
from tests.support.ports import free_port
from tests.support.uploads import news, signed

pytestmark = pytest.mark.slow

NAME = 'B+1/#2, "x=y" <b>é\\'
DEEP = [depth / 2 for depth in range(40)]
SITE = f"""
[[borehole]]
name = '{NAME}'
every = "1h"
deployment = [{{ mote = 1, depths_m = {DEEP} }}]
correction = [{{ name = "ice bath", depths_m = [0], offset = [0.25] }}]

[[sensor]]
name = "Crack"
every = "10min"
field = [{{ name = "width", unit = "mm", error_codes = [7999] }}, {{ name = "n", unit = "1" }}]
deployment = [{{ mote = 5 }}]
"""


@pytest.fixture
def parts(tmp_path):
    with ExitStack() as stack:
        office, hook = stack.enter_context(OfficeRig(tmp_path / "ridge", hours_ago=100)), Hook()
        broker = stack.enter_context(Broker(tmp_path / "broker")).start().listen()
        influx = stack.enter_context(Influx(tmp_path / "influx")).start()
        (office.folder / "site.toml").write_text(SITE)
        office.start("--mqtt", broker.url, "--influx", influx.url, "--webhook", stack.enter_context(hook).url)
        yield office, broker, influx, hook


def record(office, station, at_s, values, **how):
    site = read_site(office.folder / "site.toml")
    payloads = site[station].pack(values, office.time_of(at_s))
    return [signed(office.survey, site[station].motes[0], at_s, payload, **how) for payload in payloads]


def test_records_are_published_with_the_sites_names_units_flags_and_times(parts):
    office, broker, influx, hook = parts
    gateway, at_s = office.gateway(0), office.now_s() - 3_600
    deep = record(office, NAME, at_s, {depth: -round(depth**1.3 / 7, 4) for depth in DEEP})
    assert len(deep) > 1
    gateway.send(readings=deep[1:])  # a record waits for all its parts, in whatever order they come
    gateway.send(readings=record(office, "Crack", at_s, {"width": 7999, "n": 3}))
    gateway.send(
        readings=[deep[0], office.profile(7, at_s, 1.5, 85, None), signed(office.survey, 8, at_s, b"hi")]
    )
    gateway.send(readings=record(office, "Crack", at_s + 600, {"width": 12.5, "n": 4}, salt=URGENT | 9))
    wait_until(lambda: len(broker.messages("values")) == 5 and hook.posted, "all is published")

    by_topic = dict(reversed(broker.heard))
    borehole = by_topic['frostline/ridge/values/B%2B1%2F%232, "x=y" <b>é\\']
    time = f"{office.time_of(at_s):%FT%TZ}"
    assert (borehole["station"], borehole["time"], borehole["mote"]) == (NAME, time, 1)
    assert borehole["readings"] == sorted(map(reading_id, deep)) and set(borehole["units"].values()) == {"°C"}
    assert (borehole["values"]["0"], borehole["values"]["1"], len(borehole["values"])) == (0.25, -0.1429, 40)
    crack = by_topic["frostline/ridge/values/Crack"]
    assert crack["values"] == {"width": None, "n": 3} and crack["units"] == {"width": "mm", "n": "1"}
    assert crack["flags"] == {"width": "error_code", "n": "good"}
    plain = by_topic["frostline/ridge/values/7"]
    assert plain["values"] == {"0": 1.5, "0.5": None, "1": None} and plain["time"] == time
    assert list(plain["flags"].values()) == ["good", "error_code", "missing"]
    assert bytes.fromhex(by_topic["frostline/ridge/values/8"]["payload"]).rstrip(b"\0") == b"hi"
    [alarm] = hook.posted
    assert alarm == by_topic["frostline/ridge/alarms/urgent_reading"] and alarm["names"] == ["Crack"]
    assert alarm["record"]["values"] == {"width": 12.5, "n": 4}

    wait_until(lambda: len(influx.ask("SELECT * FROM sensor")) == 4, "all is written")
    rows = influx.ask("SELECT * FROM borehole WHERE mote = '1'")
    assert {row["depth_m"]: row["value"] for row in rows} == borehole["values"]
    assert {(row["station"], row["time"]) for row in rows} == {(NAME.replace("\\", "%5C"), time)}
    widths = influx.ask("SELECT value, flag, unit FROM sensor WHERE \"field\" = 'width'")
    assert [list(row.values())[1:] for row in widths] == [[None, "error_code", "mm"], [12.5, "good", "mm"]]


def test_values_wait_for_a_slip_in_the_site_file_to_be_mended_and_alarms_do_not(parts):
    office, broker, _, hook = parts
    readings = record(office, "Crack", office.now_s(), {"width": 1, "n": 2}, salt=URGENT | 9)
    (office.folder / "site.toml").write_text(SITE + "[")
    office.gateway(0).send(readings=readings)
    wait_until(
        lambda: hook.posted and "NOT PUBLISHING" in frostline("status", office.folder).stdout, "it says so"
    )
    assert not broker.messages("values")
    (office.folder / "site.toml").write_text(SITE)
    wait_until(lambda: [one["station"] for one in broker.messages("values")] == ["Crack"], "it is published")


def test_a_broker_that_denies_the_topic_is_named_and_loses_nothing(tmp_path):
    (rules := tmp_path / "rules").write_text("topic read #\n")
    with OfficeRig(tmp_path / "ridge") as office, Broker(tmp_path / "broker", f"acl_file {rules}") as broker:
        office.start("--mqtt", broker.start().listen().url.replace("//", "//me:s3cret@"))
        office.gateway(0).send(readings=[office.profile(7, 60, 1, 2, 3)])
        wait_until(lambda: "Not authorized" in frostline("status", office.folder).stdout, "status says why")
        rules.write_text("topic readwrite #\nuser me\ntopic readwrite #\n")
        broker.process.send_signal(signal.SIGHUP)
        wait_until(lambda: broker.messages("values"), "it is published")
        files = office.log, *office.archive.parent.iterdir()
        assert not any(b"s3cret" in file.read_bytes() for file in files)


def test_destinations_behind_tls_are_trusted_only_by_the_authority_that_is_named(tmp_path):
    key, name, pem = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string("CN=ours"),
        Encoding.PEM,
    )
    made = x509.CertificateBuilder(
        name, name, key.public_key(), 1, datetime(2000, 1, 1), datetime(2100, 1, 1)
    )
    made = made.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False)
    private = key.private_bytes(pem, PrivateFormat.PKCS8, NoEncryption())
    (ours := tmp_path / "ours.pem").write_bytes(made.sign(key, SHA256()).public_bytes(pem) + private)
    listener = f"listener {(port := free_port())} 127.0.0.1\ncertfile {ours}\nkeyfile {ours}"
    with (
        OfficeRig(tmp_path / "ridge") as office,
        Broker(tmp_path / "mqtt", listener) as broker,
        Hook(ours) as hook,
    ):
        broker.start().listen()
        office.start("--mqtt", f"mqtts://127.0.0.1:{port}/alps/north", "--webhook", hook.url)
        office.gateway(0).send(readings=[signed(office.survey, 7, 60, b"!", URGENT)])
        wait_until(lambda: office.log.read_text().count("cannot publish") >= 2, "both are distrusted")
        assert not (broker.heard or hook.posted) and "s3cret" not in office.log.read_text()
        office.kill()
        office.command += "--ca-file", ours
        office.start()
        wait_until(lambda: hook.posted and len(broker.heard) == 2, "both get what has waited")
        assert [topic for topic, _ in broker.heard] == [
            "alps/north/ridge/alarms/urgent_reading",
            "alps/north/ridge/values/7",
        ]


@pytest.mark.long
def test_each_part_is_killed_in_turn_under_load_and_nothing_is_lost(parts):
    """Mosquitto is stopped and not killed, since it saves its subscribers' queues only as it stops."""
    office, broker, influx, hook = parts
    sent, is_over, gateways = {}, threading.Event(), [office.gateway(mote) for mote in range(4)]

    def keep_sending(gateway):
        rng = random.Random(gateway.mote)
        for turn in range(10**6):
            values = {60 * (10 * turn + step): round(rng.uniform(-9, 9), 3) for step in range(10)}
            mote, readings = 10 + gateway.mote, []
            for at_s, value in values.items():
                salt = at_s | URGENT * (at_s % 6_000 == 0)
                readings.append(office.profile(mote, at_s, value, 0, 0, salt=salt))
                sent[reading_id(readings[-1])] = mote, f"{office.time_of(at_s):%FT%TZ}", value
            gateway.insist(news(office.now_s(), range(24)), readings=readings)
            if is_over.wait(0.1):
                return

    def a_while():
        count = len(sent)
        wait_until(lambda: len(sent) > count + 200, "more is sent")

    senders = [threading.Thread(target=keep_sending, args=(one,)) for one in gateways]
    for one in senders:
        one.start()
    try:
        for part, how in [(office, signal.SIGKILL), (broker, signal.SIGTERM), (influx, signal.SIGKILL)] * 2:
            a_while()
            part.kill(how)
            hook.status = 503
            if part is not office:
                a_while()
                office.kill()  # with messages waiting
                office.start()
            part.start()
            hook.status = 200
        a_while()
    finally:
        is_over.set()
        for one in senders:
            one.join()

    assert sorted(office.archived()) == sorted(sent)
    wait_until(lambda: len({one["id"] for one in broker.messages("values")}) >= len(sent), "all is published")
    published = broker.messages("values")
    told = {(*one["readings"], (one["mote"], one["time"], one["values"]["0"])) for one in published}
    assert told == set(sent.items()) and len({one["id"] for one in published}) == len(sent)
    surface = "SELECT mote, value FROM borehole WHERE depth_m = '0'"
    wait_until(lambda: len(influx.ask(surface)) >= len(sent), "all is written")
    assert sorted((int(row["mote"]), row["time"], row["value"]) for row in influx.ask(surface)) == sorted(
        sent.values()
    )
    urgent = {one["readings"][0] for one in published if one["urgent"]}
    for alarms in lambda: hook.posted, lambda: broker.messages("alarms"):
        wait_until(lambda: {one["record"]["readings"][0] for one in alarms()} == urgent, "each alarm comes")  # noqa: B023
        assert len({one["id"] for one in alarms()}) == len(urgent) > 0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_fresh_values_go_before_a_backlog_and_none_is_lost(tmp_path, is_restarted):
    with OfficeRig(tmp_path / "ridge", hours_ago=100) as office:
        now_s, survey, sent = office.now_s(), office.survey, []
        old = [signed(survey, number % 8, number * 60, b"old") for number in range(1_000)]
        fresh = [signed(survey, number % 8, now_s - number, b"fresh") for number in range(250)]
        begin_archive(office.archive, survey)
        store = Store(office.archive, survey)
        store.save(SimpleNamespace(readings=old + fresh, events=[]), Memory(at_s=now_s))
        sink = SimpleNamespace(takes_notices=False, keeps_points=False, at_once=100, send=sent.extend)
        reader = SimpleNamespace(
            other_parts=lambda _: 0, has_its_own_time=lambda _: True, values_of=lambda parts: parts[0].reading
        )

        def started():
            (done,) = store.use_destinations([Destination("key", "sink", 0, None)])
            return Publisher(sink, store, done, lambda: reader, reader, lambda: None, threading.Lock())

        publisher = started()
        for _ in range(3):
            publisher.step()
        assert set(map(reading_id, fresh)) <= set(sent) and len(sent) == 550
        publisher = started() if is_restarted else publisher
        while publisher.step():
            pass
        assert set(sent) == set(map(reading_id, old + fresh))
        assert len(sent) == 1_250 + 250 * is_restarted
