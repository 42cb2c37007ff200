"""Two folders that edit, undo and copy a site file by hand end with its last edit, or with a conflict."""

from itertools import product

import pytest

from frostline.sites.ancestry import Ancestry, Version


class Folder:
    """A folder's kept versions. For the oracle, it also notes the edits that have led to its file."""

    def __init__(self) -> None:
        self.kept, self.seen = [Version(0, "A", ())], set()

    @property
    def text(self) -> str:
        return self.kept[-1].text

    def save(self, text: str, saved_s: int) -> None:
        self.kept.append(Version(saved_s, text, (self.kept[-1].name,)))


def heads_of(*folders: Folder) -> set[str]:
    return {one.text for one in Ancestry(one for folder in folders for one in folder.kept).heads}


def play(deeds, lead_s: int) -> tuple[Folder, Folder] | None:
    """The folders after these deeds, or None if one cannot be done. An undo takes a text's last part out."""
    both, made = (Folder(), Folder()), {}
    for turn, (place, deed) in enumerate(deeds, 1):
        one, other = both[place], both[1 - place]
        text = {"add": f"{one.text}{turn}", "undo": one.text[:-1], "copy": other.text}[deed]
        if text in ("", one.text) or (deed == "copy" and not one.seen < other.seen):
            return None
        # Two folders that make the same change to the same text have made one edit.
        edit = made.setdefault((frozenset(one.seen), text), turn)
        one.seen = set(other.seen) if deed == "copy" else one.seen | {edit}
        one.save(text, 1000 + turn + place * lead_s)
    return both


@pytest.mark.parametrize("lead_s", [-100, 0, 100])
def test_every_short_story_ends_with_its_last_edit_or_a_conflict(lead_s):
    steps, played = list(product((0, 1), ("add", "undo", "copy"))), 0
    for deeds in (one for length in range(1, 7) for one in product(steps, repeat=length)):
        if not (both := play(deeds, lead_s)):
            continue
        played += 1
        lasts = {one.text for one in both if not any(one.seen < other.seen for other in both)}
        heads = heads_of(*both)
        assert lasts <= heads, deeds
        assert heads == lasts or any(deed == "undo" for _, deed in deeds), deeds
    assert played > 1000


@pytest.mark.parametrize(
    ("office", "laptop", "heads"),
    [("BCB", "BC", "B"), ("BCBD", "BCB", "D"), ("BCB", "BCBC", "C"), ("BA", "B", "A"), ("BC", "CB", "BC")],
)
def test_an_undo_is_a_conflict_only_if_the_folders_disagree_on_the_order(office, laptop, heads):
    both = Folder(), Folder()
    for place, texts in enumerate((office, laptop)):
        for turn, text in enumerate(texts, 1):
            both[place].save(text, 2 * turn + place)
    assert heads_of(*both) == set(heads)
