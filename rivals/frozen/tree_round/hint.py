"""The parts of a `HintRecord`: what a mote on a sleeping radio notes, so that a reboot costs it little.

README.md here has the bytes, and mote/round/hints.py says what a mote may conclude from them.
"""

from typing import NamedTuple, cast

from frostline.errors import Malformed
from frostline.formats.frames import Decision, in_groups
from frostline.formats.link_hint import LINK_HINT_FIELDS, LinkHint
from frostline.formats.records import HintRecord, to_signed, to_unsigned
from frostline.formats.survey import MOTES_MAX

_DECISION_FIELDS = Decision._fields.index("accepted")  # the rest have no bearing on the next round


class RoundHint(NamedTuple):
    """What the last round left for the next. Times are by the hardware clock."""

    due_s: int  # 0 if nobody has said
    quiet_until_s: int  # overdue readings start no round before this
    bucket_full_s: int  # that of the rounds' rate limit
    is_next_root: int
    air_bytes: int  # the mote's load


class Hint(NamedTuple):
    """All the parts. The links come last, so that any number of them may be left out."""

    time: tuple[int, ...]  # the link layer's own
    round: RoundHint
    decision: Decision
    links: list[LinkHint]

    def pack(self) -> HintRecord:
        signed = map(to_unsigned, (*self.time, *self.round))
        decision = cast(tuple[int, ...], self.decision[:_DECISION_FIELDS])
        links = (field for link in self.links for field in link.fields())
        return HintRecord((*signed, *decision, *links))

    @classmethod
    def unpack(cls, record: HintRecord, time_fields: int) -> "Hint":
        fields = record.fields
        decision_at = time_fields + len(RoundHint._fields)
        links_at = decision_at + _DECISION_FIELDS
        if len(fields) < links_at:
            raise Malformed("a hint that ends early")
        links = [LinkHint(*link) for link in in_groups(fields[links_at:], LINK_HINT_FIELDS)]
        if any(link.mote >= MOTES_MAX for link in links):
            raise Malformed("no mote has such an id")
        return cls(
            tuple(map(to_signed, fields[:time_fields])),
            RoundHint._make(map(to_signed, fields[time_fields:decision_at])),
            Decision._make((*fields[decision_at:links_at], 0, 0, ())),
            links,
        )
