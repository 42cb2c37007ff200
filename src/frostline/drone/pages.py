"""The decoder of one page, which takes thin shares as they come, in a flight or from answer files.

A batch is known by its digest, and each reading by its source's MAC. Every mote has the digest's key, so a
captured one can offer another content that verifies, with readings left out. So every share is held against
each content found, and the batch is what most motes hold.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from frostline.coding.share_system import Encoder, ShareSystem
from frostline.coding.shares import Coding, weights_of
from frostline.drone.share_pollution import Given, other_orders
from frostline.errors import Malformed
from frostline.formats.batch import BatchName
from frostline.formats.batch_check import unpack_batch
from frostline.formats.share import parse_share, row_place
from frostline.formats.survey import Survey
from frostline.upgrade.codewords import has_codewords, sums_in

AGREEING_MIN = 3  # motes, before a flight asks no more for a batch: fewer could have made it up


class Batch(NamedTuple):
    """What the shares so far say of one batch."""

    name: BatchName
    readings: list[bytes]  # that verified. There may be some though it is not decoded
    holders: set[int]  # whose shares agree with it or, if nothing verified, all that gave one
    is_decoded: bool  # it verified, and most of its motes agree, so it has no other readings
    is_polluted: bool  # there is rank enough, and yet it is not decoded
    polluters: set[int]  # the motes that disagree with a batch that is decoded
    forgers: list[int]  # for each reading that failed its MAC, the mote that alone can have made it up
    content: bytes = b""  # as it was packed, if it is decoded


class _Variant(NamedTuple):
    """What shares must say alike of a batch before they are combined. Honest ones always do."""

    number: int
    width: int
    max_age_hours: int
    coding: tuple[int, int, int, int, int, int]


@dataclass(eq=False)
class _Form:
    """The shares that differ only in their motes, rows and data."""

    coding: Coding
    after_row: bytes  # the rest of their heads
    held: int
    columns: dict[_Variant, int]  # where each batch begins in a sum
    width: int  # of a sum
    shares: list[Given] = field(default_factory=list)
    motes: set[int] = field(default_factory=set)

    def cut(self, variants: Sequence[_Variant], start: int = 0) -> list[Given]:
        """Its shares from this one on, with the data of just these batches."""
        if list(self.columns) == list(variants):
            return self.shares[start:]
        spans = [slice(self.columns[one], self.columns[one] + one.width) for one in variants]
        return [
            Given(mote, row, [(weights, b"".join([data[at] for at in spans])) for weights, data in sums])
            for mote, row, sums in self.shares[start:]
        ]


@dataclass(eq=False)
class _Content:
    """One that verified."""

    content: bytes
    slices: bytes
    readings: list[bytes | None]  # None for a forgery
    agreeing: set[int] = field(default_factory=set)
    dissenting: set[int] = field(default_factory=set)
    checked: dict[_Form, int] = field(default_factory=dict)  # how many of its shares
    sought_among: int = 0  # dissenting motes, when another content was last sought


@dataclass(eq=False)
class _Group:
    """Batches that have the same holders, and their system."""

    system: ShareSystem
    taken: dict[_Form, int] = field(default_factory=dict)  # how many of its shares


class PageDecoder:
    """`name` is the page's seven bytes. The shares of `suspects` are used only if the others do not do.

    Call `add` for each share and `solve` when you like: it costs next to nothing while rank is missing.
    """

    def __init__(self, survey: Survey, name: bytes, suspects: Container[int] = ()) -> None:
        self.name = name
        self.settled = 0  # as of the last `solve`: the batches decoded with `AGREEING_MIN` motes agreeing
        self.garbled: set[int] = set()  # motes that gave what is no share
        self._survey = survey
        self._mesh_key = survey.mesh_key
        self._suspects = suspects
        self._rng = Random(survey.master_key + name)  # the same shares decode alike, yet no mote foresees it
        self._forms: dict[tuple[int, bytes, bytes] | _Variant, _Form] = {}
        self._last_forms: dict[tuple[int, bytes], _Form] = {}  # so that most shares need no parsing
        self._holding: dict[_Variant, list[_Form]] = defaultdict(list)
        self._groups: dict[tuple[_Variant, ...], _Group] = {}
        self._found: dict[_Variant, list[_Content]] = defaultdict(list)
        self._seen: set[tuple[int, bytes]] = set()
        self._is_regrouped = True  # since the last new form or content
        self._searched: dict[_Variant, int] = {}  # once it has had full rank: among how many shares

    def add(self, mote: int, raw: bytes) -> int:
        """Returns the batches that the share holds, as a bitmap. A mote may give several, or one again."""
        if has_codewords(raw):
            return self._add_codewords(mote, raw)
        start, end = row_place(raw)
        form = self._last_forms.get(likeness := (len(raw), raw[:start]))
        row = int.from_bytes(raw[start:end])
        if form is None or not raw.startswith(form.after_row, end) or not form.coding.has_row(row):
            try:
                form = self._last_forms[likeness] = self._form_of(raw)
            except Malformed:
                self.garbled.add(mote)
                return 0
        if (mote, raw) not in self._seen:
            self._seen.add((mote, raw))
            weights = weights_of(self._mesh_key, self.name, mote, form.coding)
            data = [
                raw[at : at + form.width] for at in range(end + len(form.after_row), len(raw), form.width)
            ]
            form.shares.append(Given(mote, row, list(zip(weights, data, strict=True))))
            form.motes.add(mote)
        return form.held

    def wanted(self, mote: int, held: int, row: int | None = None) -> int:
        """Of the batches that a mote has `held`, those for which its share is worth fetching.

        That is where it would add rank, which takes its `row` to tell, or might outvote a polluter.
        """
        wanted = held & ~self.settled
        if row is None or not wanted:
            return wanted
        gainless = gaining = 0
        for variants, group in self._regroup().items():
            system, numbers = group.system, sum([1 << one.number for one in variants])
            if wanted & numbers and system.missing_rank and system.coding.has_row(row):
                weights = weights_of(self._mesh_key, self.name, mote, system.coding)
                if not system.would_gain(row, weights):
                    gainless |= numbers
                    continue
            gaining |= numbers
        return wanted & (gaining | ~gainless)

    def missing_rank(self, number: int) -> int:
        """At least so many more sums are needed for a batch of which some share has come."""
        groups = self._regroup().items()
        ranks = [
            group.system.missing_rank for some, group in groups if number in [one.number for one in some]
        ]
        return min(ranks, default=0)

    def solve(self, at_any_cost: bool = False) -> bool:
        """Whether anything has verified yet, so that `batches` has readings.

        A search for pollution that has failed waits until there are half as many shares again.
        """
        self._solve_the_usual_form()
        for variants, group in self._regroup().items():
            if variants[0] not in self._searched and (slices := group.system.solve()):
                self._verify(variants, slices)
        for variants in self._regroup() if self._searched or at_any_cost else ():
            count, last = (
                sum(len(form.shares) for form in self._holding[variants[0]]),
                self._searched.get(variants[0], 0),
            )
            is_due = at_any_cost or (variants[0] in self._searched and 2 * count > 3 * last)
            if is_due and count > last:
                self._search(variants, self._given(variants))
                self._searched |= {one: count for one in variants if one in self._searched}
        if self._check():
            self._seek_majorities()
            agreed = (one for one in self.batches().values() if len(one.holders) >= AGREEING_MIN)
            self.settled = sum(1 << one.name.number for one in agreed if one.is_decoded)
        return any(self._found.values())

    def batches(self) -> dict[int, Batch]:
        """By number, as of the last `solve`."""
        by_number = defaultdict(list)
        for variant in sorted(self._holding):
            by_number[variant.number].append(variant)
        return {number: self._judge(variants) for number, variants in by_number.items()}

    def has_full_rank(self, number: int, motes: Container[int]) -> bool:
        """Whether these motes' shares of a batch have, true or not."""
        for variant in (one for one in self._searched if one.number == number):
            system = _system_for([variant])
            if _solution(system, (one for one in self._given([variant]) if one.mote in motes)):
                return True
        return False

    # Sorting the shares

    def _form_of(self, raw: bytes) -> _Form:
        share, (start, end) = parse_share(raw), row_place(raw)
        after_row = raw[end : len(raw) - len(share.data)]
        if (key := (len(raw), raw[:start], after_row)) not in self._forms:
            self._is_regrouped = False
            form = self._forms[key] = _Form(share.coding, after_row, share.held, {}, sum(share.widths))
            for number, width in enumerate(share.widths):
                if width:
                    variant = _Variant(number, width, share.max_age_hours, share.coding.fields())
                    form.columns[variant] = sum(share.widths[:number])
                    self._holding[variant].append(form)
        return self._forms[key]

    def _add_codewords(self, mote: int, raw: bytes) -> int:
        """Of a former release. Each has weights of its own, so each batch has a form of its own."""
        try:
            share = parse_share(raw)
            batches = list(sums_in(self._survey, share))
        except Malformed:
            self.garbled.add(mote)
            return 0
        for number, coding, sums in batches if (mote, raw) not in self._seen else ():
            variant = _Variant(number, len(sums[0][1]), share.max_age_hours, coding.fields())
            if variant not in self._forms:
                self._is_regrouped = False
                self._forms[variant] = _Form(coding, b"", 1 << number, {variant: 0}, variant.width)
                self._holding[variant].append(self._forms[variant])
            self._forms[variant].shares.append(Given(mote, 0, sums))
            self._forms[variant].motes.add(mote)
        self._seen.add((mote, raw))
        return share.held

    def _regroup(self) -> dict[tuple[_Variant, ...], _Group]:
        """The batches of which nothing has verified, with each share that has come fed to their systems."""
        if not self._is_regrouped:
            self._is_regrouped = True
            by_holders = defaultdict(list)
            for variant, forms in sorted(self._holding.items()):
                if not self._found.get(variant):
                    by_holders[tuple(forms)].append(variant)
            self._groups = {
                variants: self._groups.get(variants) or _Group(_system_for(variants))
                for variants in map(tuple, by_holders.values())
            }
        for variants, group in self._groups.items():
            for form in self._holding[variants[0]]:
                if (taken := group.taken.get(form, 0)) < len(form.shares):
                    given = form.cut(variants, taken)
                    _feed(group.system, (one for one in given if one.mote not in self._suspects))
                    group.taken[form] = len(form.shares)
        return self._groups

    def _given(self, variants: Sequence[_Variant]) -> list[Given]:
        forms = [form for form in self._holding[variants[0]] if all(one in form.columns for one in variants)]
        given = [one for form in forms for one in form.cut(variants)]
        return sorted(given, key=lambda one: one.mote in self._suspects)

    # Solving

    def _solve_the_usual_form(self) -> None:
        """Where a few motes each lack some batch, the others may do, and one system then serves for all."""
        if len(self._forms) > 1 and not self._groups:
            for form in self._forms.values():
                variants = [one for one in form.columns if not self._found.get(one)]
                if variants and len(form.shares) * form.coding.sums >= form.coding.unknowns:
                    self._guess(
                        variants, [one for one in self._given(variants) if one.mote not in self._suspects]
                    )

    def _guess(self, variants: Sequence[_Variant], order: Iterable[Given]) -> bool:
        """Try the first shares that reach full rank, and say whether any do."""
        if slices := _solution(_system_for(variants), order):
            self._verify(variants, slices)
        return slices is not None

    def _search(self, variants: Sequence[_Variant], given: list[Given]) -> None:
        """Until each of these batches has one content more."""
        before = {one: len(self._found[one]) for one in variants}

        def left() -> list[_Variant]:
            return [one for one in variants if len(self._found[one]) == before[one]]

        if self._guess(variants, given) and left():
            for order in other_orders(Coding(*variants[0].coding), given, self._rng):
                self._guess(variants, order)
                if not left():
                    return

    def _verify(self, variants: Sequence[_Variant], all_slices: bytes) -> None:
        coding, start, width = Coding(*variants[0].coding), 0, sum(one.width for one in variants)
        for variant in variants:
            slices = bytearray(coding.unknowns * variant.width)
            for at in range(variant.width):
                slices[at :: variant.width] = all_slices[start + at :: width]
            start += variant.width
            self._searched.setdefault(variant, 0)
            if all(known.slices != slices for known in self._found[variant]):
                self._found[variant] += self._unpack(variant, bytes(slices))
                self._is_regrouped = False

    def _unpack(self, variant: _Variant, slices: bytes) -> list[_Content]:
        """A symbol was padded to whole slices. It is seldom any longer than the padding shows."""
        coding = Coding(*variant.coding)
        each = coding.slices // coding.degree
        padded = each * variant.width
        symbols = [slices[at : at + padded] for at in range(0, len(slices), padded)]
        shortest = max(padded - each + 1, *[len(one.rstrip(b"\0")) for one in symbols])
        for length in range(shortest, padded + 1):
            content = b"".join([one[:length] for one in symbols])
            try:
                return [
                    _Content(content, slices, unpack_batch(self._survey, self._name_of(variant), content))
                ]
            except Malformed:
                continue
        return []

    def _name_of(self, variant: _Variant) -> BatchName:
        return BatchName.unpack(self.name + bytes((variant.number, variant.max_age_hours)))

    # Holding the shares against what was found

    def _check(self) -> bool:
        """Whether there was anything new to check."""
        has_checked = False
        for form in self._forms.values() if self._found else ():
            due = defaultdict(list)
            for variant in form.columns:
                for place, found in enumerate(self._found.get(variant, ())):
                    if (checked := found.checked.get(form, 0)) < len(form.shares):
                        due[checked, place].append((variant, found))
            for (checked, _), pairs in due.items():
                _check_shares(form, pairs, checked)
                has_checked = True
        return has_checked

    def _seek_majorities(self) -> None:
        """Where as many motes disagree with a content as agree, theirs is sought too."""
        for variant, contents in self._found.items():
            while contents and len(contents[-1].dissenting) > contents[-1].sought_among:
                contents[-1].sought_among = len(contents[-1].dissenting)
                explained = set[int]().union(*(one.agreeing for one in contents))
                others = [one for one in self._given([variant]) if one.mote not in explained]
                if len({one.mote for one in others}) >= max(len(one.agreeing) for one in contents):
                    self._search([variant], others)
                    self._check()

    def _judge(self, variants: list[_Variant]) -> Batch:
        motes = {one: set[int]().union(*(form.motes for form in self._holding[one])) for one in variants}
        found = [(one, content) for one in variants for content in self._found.get(one, ())]
        if not found:
            usual = max(variants, key=lambda one: len(motes[one]))
            is_polluted = usual in self._searched
            return Batch(
                self._name_of(usual), [], set().union(*motes.values()), False, is_polluted, set(), []
            )
        variant, best = max(found, key=lambda pair: len(pair[1].agreeing))
        against = best.dissenting.union(*(motes[one] for one in variants if one != variant))
        has_majority = len(against - best.agreeing) < len(best.agreeing)
        # With no majority nobody can be blamed, and what failed to decode may be the true batch.
        is_decoded = has_majority or not against.difference(*(content.agreeing for _, content in found))
        readings = [raw for _, content in found for raw in content.readings if raw]
        lone = [content for _, content in found if len(content.agreeing) == 1]
        return Batch(
            name=self._name_of(variant),
            readings=readings if len(found) == 1 else list(dict.fromkeys(readings)),
            holders=set(best.agreeing),
            is_decoded=is_decoded,
            is_polluted=not is_decoded,
            polluters=against if has_majority else set(),
            forgers=[min(content.agreeing) for content in lone for raw in content.readings if not raw],
            content=best.content if is_decoded else b"",
        )


def _system_for(variants: Sequence[_Variant]) -> ShareSystem:
    return ShareSystem(Coding(*variants[0].coding), sum(one.width for one in variants))


def _feed(system: ShareSystem, given: Iterable[Given]) -> None:
    for _, row, sums in given:
        for weights, data in sums:
            system.add(row, weights, data)


def _solution(system: ShareSystem, order: Iterable[Given]) -> bytes | None:
    """That of the first shares to reach full rank."""
    for one in order:
        _feed(system, [one])
        if slices := system.solve():
            return slices
    return None


def _check_shares(form: _Form, pairs: list[tuple[_Variant, _Content]], start: int) -> None:
    """Sort the motes of the form's shares, from this one on, by whether they agree with each content."""
    width = sum(variant.width for variant, _ in pairs)
    slices, spans, column = bytearray(form.coding.unknowns * width), [], 0
    for variant, content in pairs:
        for at in range(variant.width):
            slices[column + at :: width] = content.slices[at :: variant.width]
        spans.append(slice(column, column := column + variant.width))
        content.checked[form] = len(form.shares)
    encoder = Encoder(form.coding, bytes(slices))
    agreeing = []
    for mote, row, sums in form.cut([variant for variant, _ in pairs], start):
        wrong = [(due, data) for weights, data in sums if (due := encoder.sum_of(row, weights)) != data]
        if not wrong:
            agreeing.append(mote)
            continue
        for span, (_, content) in zip(spans, pairs, strict=True):
            differs = any(due[span] != data[span] for due, data in wrong)
            (content.dissenting if differs else content.agreeing).add(mote)
    for _, content in pairs:
        content.agreeing.update(agreeing)
