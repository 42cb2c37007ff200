"""Which motes are heard, silent or unknown, and whether the mesh seals, by the gateways' news of rounds.

Observations are pooled in any order, and `states` concludes from them. A mote is

- *heard* while a recent round had it, by the word of a gateway that the office still hears;
- *silent* once such a gateway has reported later rounds without it, and those rounds still had most of the
  motes that were with it;
- *unknown* otherwise. A gateway that hears under half of its former motes cannot tell whether the others have
  died or it is itself cut off, so it calls none of them silent.

A silence counts only while somebody watched. A *break* is a time in which a gateway neither called nor, as
far as the office knows, took part in a round. Times are survey seconds by the office's clock.
"""

from collections.abc import Collection, Mapping
from enum import IntEnum
from functools import cache
from math import inf

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from frostline.formats import uplink
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.waves import REGION_MOTES

SILENT_AFTER_S = 59 * 60  # since a mote's last round, so that it is named within the hour
NEWS_LASTS_S = 90 * 60  # a healthy mesh seals within this time, so an older round says nothing of the present
_WITNESS_WITHIN_S = 75 * 60  # of a mote's last round. A gateway may miss a round or two
_ROUNDS_KEPT = 16  # of each gateway and stripe
_BREAKS_KEPT = 8  # of each gateway
_BREAK_S = uplink.HEARTBEAT_S + 300  # between two calls, where a gateway that runs would have called
_TIMES = np.dtype("<f8")
_COUNTS = np.dtype("<i4")

Mask = NDArray[np.bool_]


class State(IntEnum):
    """What the office says of a mote."""

    unknown = 0
    heard = 1
    silent = 2


class Round(Struct, array_like=True):
    """One round, as one gateway has reported it."""

    name: tuple[int, int]
    at_s: float
    stripe: int
    state: int = uplink.UNDECIDED
    can_seal: bool = True
    heard: bytes = b""
    is_stormy: bool = False

    @property
    def weight(self) -> float:
        """How much a mote's absence from this round counts towards calling it silent.

        It counts less in a storm, when many motes join a round too late to be listed.
        """
        return 1 if not self.is_stormy else 0 if self.state == uplink.UNDECIDED else 0.5

    @property
    def has_sealed(self) -> bool:
        """Whether the round sealed, or would have sealed if it had had a reading."""
        return self.state == uplink.SEALED or (self.state == uplink.EMPTY and self.can_seal)

    @property
    def has_failed(self) -> bool:
        return not self.has_sealed and (self.state == uplink.NOT_SEALED or not self.can_seal)


class Witness(Struct):
    """All that the office keeps of one gateway's news of rounds. The arrays have an entry for each mote."""

    since_s: float = inf  # its first round that had a list of motes
    rounds: list[Round] = []  # the latest, in order
    heard_s: bytes = b""  # when each mote was last in a round
    company: bytes = b""  # how many motes that round had
    told_s: float = -inf  # when the gateway last had no recent round left to report
    breaks: list[tuple[float, float]] = []  # the latest long pauses between its calls

    def note_call(self, before_s: float, now_s: float) -> None:
        """Note a call of the gateway, whose previous call was at `before_s`."""
        if now_s - before_s > _BREAK_S:
            self.breaks = [*self.breaks, (before_s, now_s)][-_BREAKS_KEPT:]

    def watched_s(
        self, since_s: NDArray[np.float64], until_s: float, ran_on_s: float = 0
    ) -> NDArray[np.float64]:
        """For each mote, how much of the time from `since_s` to `until_s` lies in no break.

        The gateway is taken to have run for the first `ran_on_s` of each.
        """
        watched_s = until_s - since_s
        for from_s, to_s in self.breaks:
            # A round that was reported later shows that only the uplink was down until then.
            from_s = max([from_s, *(one.at_s for one in self.rounds if one.at_s < to_s)])
            if to_s - from_s > _BREAK_S:
                watched_s -= np.maximum(min(to_s, until_s) - np.maximum(since_s, from_s + ran_on_s), 0)
        return watched_s

    def note(self, news: uplink.RoundNews, now_s: float, survey: Survey) -> None:
        found = next((one for one in self.rounds if one.name == (news.tick, news.nonce)), None)
        if found is None:
            found = Round(
                (news.tick, news.nonce), max(now_s - news.age_s, min(now_s, 0)), news.stripe % survey.stripes
            )
            self.rounds = sorted([*self.rounds, found], key=lambda one: one.at_s)
            del self.rounds[: -_ROUNDS_KEPT * survey.stripes]
        found.can_seal, found.is_stormy = bool(news.can_seal), bool(news.is_stormy)
        if found.state != uplink.SEALED:
            found.state = news.state or found.state
        present = _mask_of(found.heard, survey.motes) | _mask_of(news.heard, survey.motes)
        if present.any():
            found.heard = np.packbits(present, bitorder="little").tobytes()
            heard_s, company = self.arrays(survey.motes)
            is_newest = present & (heard_s <= found.at_s)
            heard_s[is_newest], company[is_newest] = found.at_s, present.sum()
            self.heard_s, self.company = heard_s.tobytes(), company.tobytes()
            self.since_s = min(self.since_s, found.at_s)

    def arrays(self, motes: int) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Two of the fields as arrays by mote: when each was last heard, and how many motes were heard with
        it then.

        They are padded for any motes that were added since they were stored.
        """
        heard_s, company = np.full(motes, -inf, _TIMES), np.zeros(motes, _COUNTS)
        known = min(len(self.heard_s) // _TIMES.itemsize, motes)
        heard_s[:known] = np.frombuffer(self.heard_s, _TIMES, known)
        company[:known] = np.frombuffer(self.company, _COUNTS, known)
        return heard_s, company


def last_heard_s(witnesses: Collection[Witness], motes: int) -> NDArray[np.float64]:
    """For each mote, when any of these gateways last heard it in a round, or minus infinity."""
    return np.asarray(np.max([np.full(motes, -inf), *(one.arrays(motes)[0] for one in witnesses)], axis=0))


def states(
    survey: Survey, current: Collection[Witness], others: Collection[Witness], now_s: float
) -> tuple[NDArray[np.uint8], Mask]:
    """Each mote's `State`, and a mask of the unknown motes that a working gateway used to hear and no longer
    does.

    `current` are the gateways that the office still hears.
    """
    motes, lasts_s = survey.motes, NEWS_LASTS_S * survey.stripes
    last_s = last_heard_s([*current, *others], motes)
    is_new = last_s == -inf
    since_s = np.where(is_new, min((one.since_s for one in current), default=inf), last_s)
    is_watched, is_surely_missed, has_no_round, is_long_silent = np.zeros((4, motes), bool)
    missed: dict[tuple[int, int], NDArray[np.float64]] = {}  # by round, since several gateways may report one
    for witness in current:
        heard_s, company = witness.arrays(motes)
        is_its_own = heard_s >= last_s - _WITNESS_WITHIN_S
        is_its_own[survey.deployed :] &= ~is_new[survey.deployed :]  # which may be spares
        is_watched |= is_its_own & ~is_new
        if witness.told_s > -inf:
            # On average a gateway stops halfway to its next call.
            waited_s = witness.watched_s(last_s, witness.told_s, uplink.HEARTBEAT_S / 2)
            has_no_round |= is_its_own & (waited_s > lasts_s)
        is_long_silent |= is_its_own & (witness.watched_s(since_s, now_s) >= SILENT_AFTER_S)
        company[is_new] = survey.deployed // survey.stripes
        for one in (one for one in witness.rounds if one.heard):
            misses = is_its_own & (last_s < one.at_s) & ~(present := _mask_of(one.heard, motes))
            if survey.stripes > 1:
                misses &= _stripes_of(survey) == one.stripe
            missed[one.name] = np.maximum(misses * one.weight, missed.get(one.name, 0.0))
            if now_s - one.at_s <= lasts_s:
                is_surely_missed |= misses & (2 * present.sum() > company)
    rounds_missed = sum(missed.values(), np.zeros(motes))
    is_overdue = (rounds_missed >= 1) & is_long_silent
    is_lost = is_overdue & (rounds_missed >= 2)
    # Motes that fell together count as a region even if some of them had missed the round before.
    if (is_overdue & (now_s - since_s <= lasts_s + HOUR_S)).sum() >= REGION_MOTES:
        is_lost = is_overdue
    is_heard = is_watched & ~is_lost & (now_s - last_s <= lasts_s)
    is_silent = is_lost & is_surely_missed
    found = np.select([is_silent, is_heard], [State.silent, State.heard], State.unknown).astype(np.uint8)
    # News also grows old while an uplink is down, which says nothing of the motes.
    return found, is_watched & ~is_silent & (is_lost | has_no_round)


def failures_s(witnesses: Mapping[int, Witness], motes: int) -> dict[int, list[float]]:
    """For each gateway, the times of its rounds that failed, and whose motes have not sealed since.

    Each gateway is judged by itself, since a mesh may have split. Another's later seal counts for it only if
    that round had at least half of the failed round's motes.
    """
    sealed = [one for witness in witnesses.values() for one in witness.rounds if one.has_sealed]
    names = {one.name for one in sealed}

    def is_made_good(failed: Round) -> bool:
        its = _mask_of(failed.heard, motes)
        later = (one for one in sealed if one.at_s > failed.at_s)
        return any(2 * (its & _mask_of(one.heard, motes)).sum() >= its.sum() for one in later)

    found = {}
    for gateway, witness in witnesses.items():
        own_s = max((one.at_s for one in witness.rounds if one.name in names), default=-inf)
        failed = (one for one in witness.rounds if one.has_failed and one.at_s > own_s)
        found[gateway] = [one.at_s for one in failed if not is_made_good(one)]
    return found


def has_sealed_lately(current: Collection[Witness], now_s: float) -> bool:
    rounds = (one for witness in current for one in witness.rounds)
    return any(one.has_sealed and now_s - one.at_s <= NEWS_LASTS_S for one in rounds)


def _mask_of(bitmap: bytes, motes: int) -> Mask:
    bits = np.frombuffer(bitmap.ljust(-(-motes // 8), b"\0"), np.uint8)
    return np.unpackbits(bits, count=motes, bitorder="little").astype(bool)


@cache
def _stripes_of(survey: Survey) -> NDArray[np.int64]:
    return np.array([survey.stripe_of(mote) for mote in range(survey.motes)])
