"""A former release's answer files, as today's answers.

One has a head, a table with an entry for each row, the rows, and the mote's own readings.
"""

from collections import defaultdict
from math import isfinite
from struct import Struct, error

from frostline.errors import Malformed
from frostline.formats.answer import NONCE_BYTES, Answer, FlightId, parse_answer
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.envelope import strip_mac
from frostline.formats.page_log import FLAGGED, cut_reading, pack_item, visit_record
from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import Survey
from frostline.upgrade.codewords import records_of, rejoined

_MAGIC = b"FROST\x00A3"
_HEAD = Struct(f">{len(_MAGIC)}xd{NONCE_BYTES}s?dIH12xHH2x")
_ENTRY = Struct(f"{NAME_BYTES}sBBB")  # a batch, the row's coefficients and length, and a state
_OWN = Struct(f"{READING_BYTES}s?")
_SEALED_BY_STATE = None, -1, 0  # as bitmaps: unknown, all and none
_END = pack_item(b"", 0)


def parse_any_answer(survey: Survey, raw: bytes) -> Answer:
    """Of this release or a former one."""
    if not raw.startswith(_MAGIC):
        return parse_answer(survey, raw)
    try:
        return _parse_former(strip_mac(survey.master_key, b"file", raw))
    except (error, IndexError, ValueError) as cause:
        raise Malformed(str(cause)) from cause


def _parse_former(signed: bytes) -> Answer:
    """Its pages are one run with no votes, which counts from the horizon that the former drone found."""
    at_s, nonce, current, horizon_s, mote, version, count, own = _HEAD.unpack_from(signed)
    if not isfinite(at_s) or at_s < 0:
        raise Malformed("the flight's time is not a time")
    start = _HEAD.size + count * _ENTRY.size
    batches = defaultdict(list)
    for name, size, length, state in _ENTRY.iter_unpack(signed[_HEAD.size : start]):
        batches[BatchName.unpack(name), size, state].append(signed[start : (start := start + length)])
    pages = [
        pack_item(record, FLAGGED * is_sealed)
        for (name, size, state), rows in batches.items()
        for form, codeword in rejoined(rows, size)
        for record, is_sealed in records_of({name: codeword}, _SEALED_BY_STATE[state], form)
    ]
    readings = _OWN.iter_unpack(signed[start : start + own * _OWN.size])
    return Answer(
        FlightId(at_s, nonce),
        current,
        horizon_s,
        mote,
        version,
        visited_s=int(at_s) + 1,
        page_items=b"".join([pack_item(visit_record(0), 0), *pages, _END]),
        reading_items=b"".join(pack_item(cut_reading(raw), FLAGGED * sealed) for raw, sealed in readings)
        + _END,
        on_rosters_s=horizon_s,
    )
