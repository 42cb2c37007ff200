"""A board's files are put together, but none is loaded before its imports, or by a folder that lacks it."""

from micro.bundling import bundled
from micro.joining import joined

SOURCES = {
    "round.top": "from round.middle import second\nfrom base.extra import other\nthird = second + other",
    "round.middle": "from base.shared import first\nsecond = first + 1",
    "base.shared": "first = 1",
    "base.extra": "other = 5",
    "store.log": "from base.shared import first\nkept = first",
}


def test_only_files_that_the_same_folders_need_share_a_bundle_and_each_follows_its_imports():
    board = joined(SOURCES, [])
    bundles = bundled(board).texts
    middle, top = (board.files[f"round.{name}"] for name in ("middle", "top"))
    assert bundles.keys() == board.texts.keys() - {top}
    assert 0 <= bundles[middle].index("+ 1") < bundles[middle].rindex(" + _")
    assert f"__import__({middle!r})" in bundled(board).fronts["round.top"]
