"""Puts several joined files into one, since each file that MicroPython loads takes heap for good.

A file keeps a module, a path and a table of the names that it uses. Files that are loaded one after another,
and lie in one folder, share those here. A bundle stays small, since all of it is read before any runs.
"""

import re

from micro.joining import Joined

_BUNDLE_CHARACTERS = 40_000
_IMPORT = re.compile(r"__import__\('(_\d+)'\)")


def bundled(board: Joined) -> Joined:
    """The same program in fewer files. Each bundle has the number of its first file."""
    folders = {file: module.rpartition(".")[0] for module, file in board.files.items()}
    bundles: dict[str, str] = {}
    texts: dict[str, str] = {}
    first = ""
    for file in _in_order_of_loading(board.texts):
        if not (first and folders[first] == folders[file] and len(texts[first]) < _BUNDLE_CHARACTERS):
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


def _in_order_of_loading(texts: dict[str, str]) -> list[str]:
    """Each file after those that it imports as it is loaded."""
    order: list[str] = []
    seen: set[str] = set()

    def visit(file: str) -> None:
        if file not in seen:
            seen.add(file)
            for line in texts[file].splitlines():
                if found := _IMPORT.match(line):
                    visit(found[1])
            order.append(file)

    for file in texts:
        visit(file)
    return order
