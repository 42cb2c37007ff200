"""Gives parameters and private names short ones that all files share, in a copy that is linked for a board.

MicroPython keeps each distinct name for good. A traceback from a board thus names a private function by a
number, such as `_m7`, and `python -m micro show` prints the linked file in which to look that up.
"""

import ast
import re
from collections.abc import Iterable


def shorten_names(trees: list[ast.Module], programs: list[ast.Module]) -> None:
    """Rename in the `trees`, but nothing that the `programs`, which are left as they are, could name."""
    nodes = [node for tree in trees + programs for node in ast.walk(tree)]
    texts = (node.value for node in nodes if isinstance(node, ast.Constant) and isinstance(node.value, str))
    in_strings = {word for text in texts for word in re.findall(r"\w+", text)}
    keywords = {node.arg for node in nodes if isinstance(node, ast.keyword) and node.arg}
    for tree in trees:
        for function in _outermost_functions(tree):
            _shorten_parameters(function, keywords | in_strings)

    attributes = {node.attr for node in nodes if isinstance(node, ast.Attribute) and not _is_own(node)}
    # A member that is reached other than through `self` may be of any class.
    fixed = in_strings | attributes
    linked = [node for tree in trees for node in tree.body if isinstance(node, ast.ClassDef)]
    for family in _families([node for node in nodes if isinstance(node, ast.ClassDef)]):
        if all(one in linked for one in family):
            _shorten_members(family, fixed)


def _families(classes: list[ast.ClassDef]) -> list[list[ast.ClassDef]]:
    """The classes in groups that inheritance joins. Two of one name are in one group."""
    names = {one.name for one in classes}
    families: list[tuple[set[str], list[ast.ClassDef]]] = []
    for one in classes:
        kin = {one.name} | names & {
            name for base in one.bases for name in re.findall(r"\w+", ast.unparse(base))
        }
        members = [one]
        for other in [other for other in families if other[0] & kin]:
            families.remove(other)
            kin, members = kin | other[0], members + other[1]
        families.append((kin, members))
    return [members for _, members in families]


def _is_own(node: ast.Attribute) -> bool:
    return isinstance(node.value, ast.Name) and node.value.id == "self"


def _outermost_functions(node: ast.AST) -> Iterable[ast.FunctionDef]:
    for child in ast.iter_child_nodes(node):
        if isinstance(child, ast.FunctionDef):
            yield child
        else:
            yield from _outermost_functions(child)


def _shorten_parameters(function: ast.FunctionDef, fixed: set[str]) -> None:
    """Every use within the body is renamed alike, so inner functions keep their meaning."""
    inside = [node for statement in function.body for node in ast.walk(statement)]
    if any(isinstance(node, ast.ClassDef | ast.Global | ast.Nonlocal) for node in inside):
        return
    # An inner function, an import or an `except` binds a name that is no `Name` node.
    bound = {getattr(node, key, None) for node in inside for key in ("name", "asname")}
    own = [one for one in function.args.args if one.arg != "self" and one.arg not in fixed | bound]
    short = {one.arg: f"_{number}" for number, one in enumerate(own)}
    for node in [*own, *inside]:
        if isinstance(node, ast.arg):
            node.arg = short.get(node.arg, node.arg)
        elif isinstance(node, ast.Name):
            node.id = short.get(node.id, node.id)


def _shorten_members(family: list[ast.ClassDef], fixed: set[str]) -> None:
    """No other class shares the private fields and methods of these."""
    nodes = [node for kind in family for node in ast.walk(kind)]
    if sum(isinstance(node, ast.ClassDef) for node in nodes) > len(family):
        return
    uses = [node for node in nodes if isinstance(node, ast.Attribute) and _is_own(node)]
    methods = [node for kind in family for node in kind.body if isinstance(node, ast.FunctionDef)]
    as_variables = {node.id for node in nodes if isinstance(node, ast.Name)}
    short = _short_names({use.attr for use in uses} - fixed - as_variables, "_m")
    for use in uses:
        use.attr = short.get(use.attr, use.attr)
    for method in methods:
        method.name = short.get(method.name, method.name)


def _short_names(names: set[str], prefix: str) -> dict[str, str]:
    private = sorted(name for name in names if re.match(r"_[A-Za-z]", name))
    return {name: f"{prefix}{number}" for number, name in enumerate(private)}
