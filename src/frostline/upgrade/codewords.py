"""A former release's whole codewords, as shares of a coding that no round uses.

Such a share's part of a batch is the codeword itself, which begins with its coefficients. So a mote stores,
lists and erases it like any other. No record of them opens a share, so they are no votes in any run.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import permutations

from frostline.coding import gf65536
from frostline.coding.share_system import Sum
from frostline.coding.shares import Coding
from frostline.coding.wide_basis import split
from frostline.errors import Malformed
from frostline.formats.batch import BatchName
from frostline.formats.page_log import CANNOT_SEAL, CLOSES_SHARE, PAGE_NAME_BYTES, share_record
from frostline.formats.share import GENERATION_SIZE_MAX, Share, pack_share, pack_shares
from frostline.formats.survey import Survey
from frostline.mote.store.pages import SHARE_BYTES_MAX
from frostline.upgrade.shape import former_shape

_CODING = Coding(GENERATION_SIZE_MAX, 1, 1, 1)

# A share's row is twice its codewords' symbols, plus 1 over GF(65,536). A flash does not tell them.
_IN_THE_SURVEYS_SHAPE = 0


def records_of(
    codewords: Mapping[BatchName, bytes], sealed: int | None, row: int = _IN_THE_SURVEYS_SHAPE
) -> list[tuple[bytes, bool]]:
    """For the pages stream, each with its flag. They are of one round, whose batches may have `sealed`."""
    alike: dict[tuple[bytes, int, bool], dict[int, bytes]] = defaultdict(dict)
    for name, codeword in sorted(codewords.items()):
        is_sealed = bool((sealed or 0) >> name.number & 1)
        alike[name.pack()[:PAGE_NAME_BYTES], name.max_age_hours, is_sealed][name.number] = codeword
    shares = [
        (page, share, is_sealed)
        for (page, age, is_sealed), held in alike.items()
        for share in pack_shares(_CODING, row, age, _parts_of(held), SHARE_BYTES_MAX)
    ]
    records = []
    for count, (page, share, is_sealed) in enumerate(shares, 1):
        marks = CLOSES_SHARE * (count == len(shares)) | CANNOT_SEAL * (sealed is not None and not is_sealed)
        records.append((share_record(page, share, marks), is_sealed))
    return records


def rejoined(rows: Sequence[bytes], size: int) -> list[tuple[int, bytes]]:
    """The codewords, each after its share's row, that a mote gave a drone as rows of so many coefficients.

    Those were over GF(256), in which a codeword of the larger field is two.
    """
    for first, second in permutations(rows, 2) if size % 2 == 0 else ():
        if len(first) == len(second) and second.startswith(gf65536.times_y(first[:size])):
            return [(size + 1, first + second[size:])]
    return [(2 * size, row) for row in rows]


def shares_of_fetched(
    survey: Survey, name: BatchName, fetched: Iterable[tuple[int, bytes]]
) -> Iterator[tuple[int, bytes]]:
    """Of the rows that a former release's archive has of a batch that it never rebuilt. Each has its mote."""
    by_mote = defaultdict(list)
    for mote, row in fetched:
        by_mote[mote].append(row)
    shape = former_shape(survey)
    for mote, rows in by_mote.items():
        for form, codeword in rejoined(rows, shape.coefficient_bytes):
            if 1 + form % 2 == shape.degree:
                yield mote, pack_share(_CODING, form, name.max_age_hours, _parts_of({name.number: codeword}))


def _parts_of(held: Mapping[int, bytes]) -> list[bytes]:
    return [held.get(number, b"") for number in range(max(held) + 1)]


def has_codewords(share: bytes) -> bool:
    return len(share) > 1 and (share[0] >> 2, share[1]) == (GENERATION_SIZE_MAX - 1, 0)


def sums_in(survey: Survey, share: Share) -> Iterator[tuple[int, Coding, list[Sum]]]:
    """By batch. To the decoder a whole batch is one symbol, and the coefficients weigh its slices."""
    symbols, degree = share.row // 2, 1 + share.row % 2
    if not symbols:
        shape = former_shape(survey)
        symbols, degree = shape.generation_size, shape.degree
    size = symbols * degree
    for number, codeword in enumerate(share.parts()):
        if codeword:
            if len(codeword) <= size or len(codeword) % degree:
                raise Malformed("a codeword does not have its survey's shape")
            rows = (codeword,) if degree == 1 else split(codeword, symbols)
            yield number, Coding(1, 1, size, degree), [(row[:size], row[size:]) for row in rows]
