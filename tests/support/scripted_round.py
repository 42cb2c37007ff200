"""Mote 0 in a wave whose other motes are played by the test, frame by frame. Its parent is mote 1."""

from collections.abc import Callable, Iterable
from typing import Any

from frostline.coding.primitives import crc32
from frostline.formats import hops, waves
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.cargo import reading_in
from frostline.formats.frames import Hello, RoundName
from frostline.formats.marks import HOLDS, PLACES_MAX, ids_in, parse_parts
from frostline.formats.reading import sign_reading
from frostline.formats.scouts import Scout, parse_scout
from frostline.formats.waves import CERTAIN, Forecast, Offer, Outcome, Report, Terms, Wave
from frostline.mote import thin_bound
from frostline.mote.pages.cars import cars_of
from frostline.mote.pages.marks import Marks
from tests.support.mote_host import PAYLOAD, MoteHost
from tests.support.small_mesh import MOTES, SURVEY
from tests.support.stages import branch_of

PARENT, CHILD = 1, 2
FORECAST = Forecast(1, MOTES, CERTAIN, CERTAIN, 0, 0)
ANOTHERS_READING = sign_reading(SURVEY.key_of(9), 9, 1, 0, PAYLOAD)
PARSERS: dict[type, Callable[[bytes], Any]] = {
    Wave: waves.parse_wave,
    Report: waves.parse_report,
    Offer: waves.parse_offer,
    Outcome: waves.parse_outcome,
    waves.Links: waves.parse_links,
    Scout: parse_scout,
}


def changed(message: Any, **fields: Any) -> Any:
    assert fields.keys() <= vars(message).keys()
    vars(message).update(fields)
    return message


def wave(nonce: int = 7, tick: int = 0, **fields: Any) -> Wave:
    """A higher nonce is of a later turn."""
    return changed(Wave(RoundName(tick, nonce).pack(), nonce, 0, 0, FORECAST), **{"due_in_s": 1_200} | fields)


# Frames


def frames_of(key: bytes, way: list[int], kind: type, raw: bytes) -> list[bytes]:
    """As they cross the last hop of that way."""
    at = len(way) - 2
    if len(raw) <= hops.SHORT_BYTES_MAX:
        return [hops.Hop(kind, way, at, b"\0" + raw).pack(key)]
    cars = cars_of(raw, 0, hops.FRAGMENT_BYTES, crc32(raw) & 0xFF, -1)
    opening = hops.Hop(kind, way, at, bytes([len(cars)]) + hops.digest_of(key, raw) + cars[0][1:2])
    return [hop.pack(key) for hop in (*(hops.Hop(hops.Fragment, way, at, car) for car in cars), opening)]


def hop_in(key: bytes, sender: int, frame: bytes) -> hops.Hop | None:
    """Whomever it is for."""
    if not hops.is_hop(frame) or len(frame) < 2:
        return None
    at = 2 + 2 * (frame[1] & 1)
    return hops.open_hop(key, sender, int.from_bytes(frame[at : at + 2]), frame)


class Listener:
    """Puts messages together from their frames."""

    def __init__(self) -> None:
        self._fragments: dict[tuple[int, bytes], bytes] = {}

    def message_in(self, hop: hops.Hop) -> Any:
        if hop.kind is hops.Fragment:
            self._fragments[hop.way[hop.at], hop.body[:2]] = hop.body[2:]
        if hop.kind not in PARSERS:
            return None
        count, raw = hop.body[0] % hops.UNANSWERED, hop.body[1:]
        tag, head = raw[hops.DIGEST_BYTES :][:1], raw[hops.DIGEST_BYTES + 1 :] if count else raw
        parts = [
            self._fragments.get((hop.way[hop.at], bytes([hops.FIRST_CAR | one]) + tag))
            for one in range(count)
        ]
        return PARSERS[hop.kind](head + b"".join(parts)) if all(parts) else None


def tell(host: MoteHost, sender: int, message: Any) -> None:
    way = [sender, host.config.mote]
    for frame in frames_of(host.mote.keys.key, way, type(message), message.pack()):
        host.call("receive_frame", sender, frame)


def _hops_in(host: MoteHost, frames: list[bytes]) -> list[hops.Hop]:
    return [hop for frame in frames if (hop := hop_in(host.mote.keys.key, host.config.mote, frame))]


def told(host: MoteHost, kind: type) -> list[Any]:
    messages = map(Listener().message_in, _hops_in(host, host.sent))
    return [message for message in messages if isinstance(message, kind)]


def wait_for(host: MoteHost, is_met: Callable[[], object]) -> None:
    """All that the mote sends meanwhile is acknowledged."""
    for _ in range(2_000):
        if is_met():
            return
        for transfer in list(host.mote.rounds._courier.transfers):
            answer = hops.Hop(hops.Missing, [transfer.to, host.config.mote], 0, transfer.digest)
            host.call("receive_frame", transfer.to, answer.pack(host.mote.keys.key))
        host.wait(1)
    raise AssertionError("it never came to that")


def answer_for(host: MoteHost, seconds: float) -> None:
    until_s = host.clock_s + seconds
    wait_for(host, lambda: host.clock_s >= until_s)


# The parent's part


def joined(host: MoteHost | None = None, **fields: Any) -> MoteHost:
    """It has heard of one more neighbour, `CHILD`, to which it will pass the wave on."""
    host = host or MoteHost()
    host.hear(CHILD, Hello(0, 0, ()))
    host.sent.clear()
    tell(host, PARENT, wave(**fields))
    wait_for(host, lambda: branch_of(host.mote))  # just after a reboot it first hears other callers
    return host


def report_of(host: MoteHost) -> Report:
    """The one with which it ends its gathering."""

    def ending() -> list[Report]:
        return [report for report in told(host, Report) if report.name == name and not report.has_more]

    name = branch_of(host.mote).wave.name
    wait_for(host, ending)
    return ending()[0]


def offer_for(host: MoteHost, readings: list[bytes] | None = None, **fields: Any) -> Offer:
    """Of a page of one batch, which has the readings that the mote has sent unless others are given."""
    config, shape, report = host.config, host.mote.shape, report_of(host)
    readings = readings or [ANOTHERS_READING, *map(reading_in, report.cargo)]
    batch = pack_batch(
        config.mesh_key, BatchName.unpack(report.name + bytes(2)), readings, shape.coefficient_bytes
    )
    plan = thin_bound.choose_with_slack(config.deployed, 0, shape, config.quorum, thin_bound.PART_BYTES_MAX)
    terms = changed(Terms(FORECAST), batches=1, ids=config.deployed, plan=plan.number, **fields)
    terms.visited_s = max(terms.visited_s, report.visited_s)  # a leader gives the news back
    terms.tag = report.name[-waves.TAG_BYTES :]
    terms.symbol_bytes = terms.last_symbol_bytes = len(batch) // shape.generation_size
    return changed(Offer(report.nonce, 1, report.number, terms), batch=1, data=batch)


def serve(host: MoteHost, readings: list[bytes] | None = None, **fields: Any) -> None:
    tell(host, PARENT, offer_for(host, readings, **fields))


def marks_of(host: MoteHost) -> int:
    """All that it has said of itself, a minute from now."""
    answer_for(host, 60)
    own = 0
    for marks, chunk, places in parse_parts(b"".join(report.parts for report in told(host, Report))):
        own |= marks * (host.config.mote in ids_in(chunk, places))
    return own


def has_voted(host: MoteHost) -> bool:
    return bool(marks_of(host) & HOLDS)


def sealing(nonce: int = 7) -> Outcome:
    return Outcome(RoundName(0, nonce).pack(), 1, MOTES)


# A child's part


def report_for(called: Wave, number: int, motes: Iterable[int], marks: int, boot: int = 1) -> Report:
    """The last of that boot of a child, for now."""
    motes, sets = list(motes), Marks(PLACES_MAX)
    for mote in motes:
        sets.add(mote, marks)
    report = Report(called.name, called.repeat, boot.to_bytes(waves.NONCE_BYTES), number)
    if not marks & HOLDS:
        report.sums = [len(motes) * (at in (waves.MOTES, waves.ABLE)) for at in range(waves.SUMS)]
    return changed(report, life=called.life, has_more=0, affords=1_000, parts=sets.take_frame(1_000))
