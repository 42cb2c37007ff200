"""Pages of thin shares made at a desk, with no mesh: readings, their batches, and each mote's share."""

import random
from collections.abc import Callable

from frostline.coding.share_system import Encoder
from frostline.coding.shares import weights_of
from frostline.formats import page_log
from frostline.formats.answer import Answer, FlightId, pack_answer
from frostline.formats.batch import BatchName, pack_batch
from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES
from frostline.formats.reading import SALTS, sign_reading, tick_of
from frostline.formats.share import pack_share, pack_shares
from frostline.formats.survey import Survey
from frostline.mote import thin_bound
from frostline.mote.sizes import shape_of

_SHARE_BYTES_MAX = 242


class Page:
    """So many readings of the hour before `hour`. Motes have their rows in the order of their ids."""

    def __init__(
        self,
        survey: Survey,
        readings: int,
        rng: random.Random,
        hour: float = 1,
        absent: int = 0,
        is_lean: bool = False,
        salt_for: Callable[[int], int] | None = None,
    ):
        self.survey = survey
        self.shape = shape = shape_of(survey.config_of(0))
        self.motes = survey.deployed - absent
        self.plan = thin_bound.choose_with_slack(
            self.motes, absent, shape, survey.quorum, thin_bound.PART_BYTES_MAX
        )
        if is_lean:  # as in calm weather, when a page spares only a quarter of a quorum
            blind, size = 3 * survey.quorum // 4 - absent, self.plan.batch_bytes - 1
            self.plan = (
                thin_bound.choose(self.motes, blind, shape, survey.quorum, size, True, True) or self.plan
            )
        self.name = tick_of(hour * HOUR_S).to_bytes(3) + rng.randbytes(4)
        self.readings = [self._reading(rng, hour, salt_for) for _ in range(readings)]
        each = shape.readings_of(survey.record_bytes)
        self.batches = [self.readings[at : at + each] for at in range(0, readings, each)]
        self._encoders = [self.encoder_of(number, batch) for number, batch in enumerate(self.batches)]

    def _reading(self, rng: random.Random, hour: float, salt_for: Callable[[int], int] | None) -> bytes:
        source, at_s = rng.randrange(self.motes), (hour - rng.random()) * HOUR_S
        payload = rng.randbytes(self.survey.record_bytes).ljust(PAYLOAD_BYTES, b"\0")
        salt = salt_for(source) if salt_for else rng.randrange(SALTS)
        return sign_reading(self.survey.key_of(source), source, salt, at_s, payload)

    def encoder_of(self, number: int, readings: list[bytes]) -> Encoder:
        coding, count = self.plan.coding, self.shape.coefficient_bytes
        name = BatchName.unpack(self.name + bytes((number, 1)))
        content = pack_batch(self.survey.mesh_key, name, readings, count)
        length = len(content) // count
        padded = coding.width_of(length * coding.degree) * coding.slices // coding.degree
        symbols = (content[at : at + length].ljust(padded, b"\0") for at in range(0, len(content), length))
        return Encoder(coding, b"".join(symbols))

    def parts(self, mote: int, encoders: list[Encoder] | None = None) -> list[bytes]:
        row, weights = (
            self.plan.row_of(mote),
            weights_of(self.survey.mesh_key, self.name, mote, self.plan.coding),
        )
        return [
            b"".join([encoder.sum_of(row, one) for one in weights]) for encoder in encoders or self._encoders
        ]

    def share(self, mote: int, parts: list[bytes] | None = None) -> bytes:
        return pack_share(self.plan.coding, self.plan.row_of(mote), 1, parts or self.parts(mote))

    def records(self, mote: int) -> list[bytes]:
        """Its share, in pieces that fit a record."""
        return pack_shares(self.plan.coding, self.plan.row_of(mote), 1, self.parts(mote), _SHARE_BYTES_MAX)


def answer_file(survey: Survey, mote: int, pages: list[tuple[bytes, bytes]], hour: float) -> bytes:
    """Of a current mote, from the names and shares of pages that sealed."""
    marks = page_log.OPENS_SHARE | page_log.CLOSES_SHARE
    items = b"".join(
        page_log.pack_item(page_log.share_record(*one, marks), page_log.FLAGGED) for one in pages
    )
    flight = FlightId(hour * HOUR_S, bytes(16))
    return pack_answer(survey, Answer(flight, True, 0.0, mote, 0, int(flight.at_s), items, b""))
