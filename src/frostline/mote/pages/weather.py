"""Judges the radio weather from a subtree's counts of calls and failures, which are called its *sums*.

The leader passes its judgement on to the next round. Many links may be out (*sparse*), links may come and go
(*fading*), or all may be lossy: so much that the round must slow down (*foggy*), or less (*hazy*).
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.waves import CALLS, DETOURED, MOTES, TRIES, UNHEARD

if TYPE_CHECKING:
    from frostline.mote.link.transceiver import Transceiver

SAMPLE_MOTES: Final = 100  # from which a relay trusts its own branch's sums more than the forecast
_SPARSE_SHARE: Final = 12  # of calls over good links. If more go unheard, many are out
_LASTING_SHARE: Final = 22  # likewise while a fog lasts, since each call then has more tries
_FADING_SHARE: Final = 20  # of the motes. If more then need helpers, links are fading
_POOR_TRIES: Final = 155  # in hundredths. They are 130 to 140 in fair weather and in flicker, and 170 in fog
# A fog may come after most motes have counted their tries. Fewer then do, if so many calls go unheard.
_FOGGY_TRIES: Final = 148
_FOGGY_SHARE: Final = 6
_HAZY_TRIES: Final = 146  # they are 152 to 160 where a third of all frames are lost
_HAZY_TRIES_MAX: Final = 165
_HAZY_SHARE: Final = 8  # of calls, at most, that go unheard until motes allow for such loss
# In its first round the counts of tries lag behind. Fewer then do, if one call in so many goes unheard.
_ONSET_TRIES: Final = 136
_ONSET_SHARE: Final = 20
_LOSSY_PRR: Final = 0.65  # of a typical link, below which each call takes several tries


def is_lossy_ground(radio: "Transceiver") -> bool:
    """Whether this mote's links all lose many frames, for good or in a haze, so that rounds are slow."""
    links = radio.neighbours
    return radio.layer.acknowledges and links.typical_prr * links.clarity < _LOSSY_PRR


def has_poor_links(sums: list[int]) -> bool:
    return sums[TRIES] > _POOR_TRIES * sums[MOTES]


def is_hazy(sums: list[int], was_sparse: int) -> bool:
    """Whether all links lose many calls, though a few more tries get through.

    No link's own estimate shows that. It counts the frames of bursts, and a burst goes only just after a call
    has found the link in a good moment.
    """
    least = _ONSET_TRIES if _ONSET_SHARE * (sums[UNHEARD] - 1) > sums[CALLS] else _HAZY_TRIES
    return sums[TRIES] > least * sums[MOTES] and not is_sparse(sums, was_sparse)


def is_sparse(sums: list[int], was_sparse: int) -> bool:
    """Whether many links that are usually good are out.

    If the round counted no calls, it goes by the number of detours, and by the last round (`was_sparse`).
    """
    is_lossy = _HAZY_TRIES * sums[MOTES] < sums[TRIES] <= _HAZY_TRIES_MAX * sums[MOTES]
    if is_lossy and _HAZY_SHARE * sums[UNHEARD] <= sums[CALLS]:  # so loss alone explains those
        return False
    if not sums[CALLS]:
        return bool(was_sparse) or _SPARSE_SHARE * (sums[DETOURED] - 1) > sums[MOTES]
    share = _LASTING_SHARE if was_sparse and has_poor_links(sums) else _SPARSE_SHARE
    return share * (sums[UNHEARD] - 1) > sums[CALLS]


def is_fading(sums: list[int], was_sparse: int) -> bool:
    """Whether links come and go within one round."""
    return is_sparse(sums, was_sparse) and _FADING_SHARE * sums[DETOURED] > sums[MOTES]


def has_broken(sums: list[int]) -> bool:
    """Whether so many calls have gone unanswered that the round must expect failing or lossy links."""
    return sums[MOTES] >= SAMPLE_MOTES and _FOGGY_SHARE * sums[UNHEARD] > sums[CALLS]


def is_foggy(sums: list[int], was_sparse: int) -> bool:
    """Whether all links lose most calls.

    Where they have always been poor, the link layer allows for it, and few calls go unheard.
    """
    has_begun = sums[TRIES] > _FOGGY_TRIES * sums[MOTES] and _FOGGY_SHARE * sums[UNHEARD] > sums[CALLS]
    return is_sparse(sums, was_sparse) and (has_poor_links(sums) or has_begun)
