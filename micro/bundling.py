"""Puts several joined files into one, since each file that MicroPython loads takes heap for good.

A file keeps a module, a path and a table of the names that it uses. Files share those here if the same
folders need them, so a program that loads only the store gets little else. A bundle stays small, since all of
it is read before any of it runs.
"""

import re

from micro.joining import Joined

_BUNDLE_CHARACTERS = 40_000
_IMPORT = re.compile(r"__import__\('(_\d+)'\)")


def bundled(board: Joined) -> Joined:
    """The same program in fewer files. Each bundle has the number of its first file."""
    order = _in_order_of_loading(board.texts)
    needed_by = {file: {module.rpartition(".")[0]} for module, file in board.files.items()}
    for file in reversed(order):
        for imported in _imports(board.texts[file]):
            needed_by[imported] |= needed_by[file]
    order.sort(key=lambda file: (-len(needed_by[file]), sorted(needed_by[file])))  # still after its imports
    bundles: dict[str, str] = {}
    texts: dict[str, str] = {}
    first = ""
    for file in order:
        if not (first and needed_by[first] == needed_by[file] and len(texts[first]) < _BUNDLE_CHARACTERS):
            first, texts[file] = file, ""
        bundles[file] = first
        texts[first] += board.texts[file] + "\n"

    def renamed(text: str) -> str:
        return _IMPORT.sub(lambda found: f"__import__({bundles[found[1]]!r})", text)

    return board._replace(
        files={f"{module} or its bundle": file for module, file in board.files.items() if file in texts},
        texts={file: renamed(text) for file, text in texts.items()},
        fronts={module: renamed(text) for module, text in board.fronts.items()},
    )


def _imports(text: str) -> list[str]:
    """The files that it imports as it is loaded, and not from within a function."""
    return [found[1] for line in text.splitlines() if (found := _IMPORT.match(line))]


def _in_order_of_loading(texts: dict[str, str]) -> list[str]:
    """Each file after those that it imports."""
    order: list[str] = []
    seen: set[str] = set()

    def visit(file: str) -> None:
        if file not in seen:
            seen.add(file)
            for imported in _imports(texts[file]):
                visit(imported)
            order.append(file)

    for file in texts:
        visit(file)
    return order
