"""Finds where code could see the order of a set, from its syntax tree and the types that mypy infers.

Python leaves that order to the implementation, so a port would behave differently from the simulator.
The check lists the uses that cannot see it, and refuses every other.
"""

import ast
from collections.abc import Iterator
from pathlib import Path

from mypy import build
from mypy.argmap import map_actuals_to_formals
from mypy.find_sources import create_source_list
from mypy.nodes import CallExpr, Expression
from mypy.options import Options
from mypy.server.subexpr import get_subexpressions
from mypy.types import CallableType, Instance, Type, UnionType, get_proper_type

Span = tuple[int, int, int | None, int | None]

_BLIND_FUNCTIONS = "bool", "frozenset", "len", "max", "min", "set", "sorted"  # unless a key leaves ties
_DICT_VIEWS = "dict_keys", "dict_items", "KeysView", "ItemsView"  # sets by type, but in their dict's order


def _instances(kind: Type | None) -> list[Instance]:
    kind = get_proper_type(kind)
    if isinstance(kind, UnionType):
        return [instance for item in kind.items for instance in _instances(item)]
    return [kind] if isinstance(kind, Instance) else []


def _is_set(kind: Type | None) -> bool:
    return any(
        each.type.has_base("typing.AbstractSet") and each.type.name not in _DICT_VIEWS
        for each in _instances(kind)
    )


def _keeps_order_hidden(parameter: Type) -> bool:
    """The callee is held to this check too, or can only ask what the set contains."""
    return _is_set(parameter) or any(each.type.name == "Container" for each in _instances(parameter))


class _Module:
    """One file's syntax tree, with the places in it that mypy knows to be sets."""

    def __init__(self, path: str, expressions: list[Expression], types: dict[Expression, Type]) -> None:
        self._tree = ast.parse(Path(path).read_text())
        self._parents = {child: node for node in ast.walk(self._tree) for child in ast.iter_child_nodes(node)}
        self._sets = {_span_in_mypy(each) for each in expressions if _is_set(types.get(each))}
        self._safe_arguments = {
            _span_in_mypy(argument)
            for call in expressions
            if isinstance(call, CallExpr)
            for argument, parameter in _arguments(call, types)
            if _keeps_order_hidden(parameter)
        }

    def offences(self) -> Iterator[ast.expr]:
        for node in ast.walk(self._tree):
            if isinstance(node, ast.expr) and self._is_set(node) and not self._is_blind_use(node):
                yield node

    def _is_set(self, node: ast.expr) -> bool:
        return _span(node) in self._sets

    def _is_blind_use(self, node: ast.expr) -> bool:
        if isinstance(getattr(node, "ctx", None), ast.Store):
            return True
        match parent := self._parents[node]:
            case ast.Compare() | ast.UnaryOp() | ast.If() | ast.While() | ast.Assert():
                return True
            case ast.BinOp() | ast.BoolOp() | ast.IfExp() | ast.NamedExpr():
                return True  # if the result is a set, that has its own turn
            case ast.Attribute(attr=method):
                return method not in ("pop", "__iter__")
            case ast.Assign(targets):
                return all(map(self._is_set, targets))
            case ast.AnnAssign(target):
                return self._is_set(target)
            case ast.AugAssign(op=operator):
                return not isinstance(operator, ast.Add)  # which extends a list
            case ast.comprehension():
                return node is not parent.iter or isinstance(self._parents[parent], ast.SetComp)
            case ast.Return():
                return self._returns_a_set(parent)
            case ast.Call(ast.Name(name), _, keywords) if name in _BLIND_FUNCTIONS:
                return all(keyword.arg != "key" for keyword in keywords)
            case ast.Call(ast.Attribute(owner)) if self._is_set(owner):
                return True
        return _span(node) in self._safe_arguments

    def _returns_a_set(self, node: ast.AST) -> bool:
        while not isinstance(node, ast.FunctionDef):
            node = self._parents[node]
        return node.returns is not None and ast.unparse(node.returns).startswith(("set[", "frozenset["))


def _span(node: ast.expr) -> Span:
    return node.lineno, node.col_offset, node.end_lineno, node.end_col_offset


def _span_in_mypy(node: Expression) -> Span:
    return node.line, node.column, node.end_line, node.end_column


def _arguments(call: CallExpr, types: dict[Expression, Type]) -> Iterator[tuple[Expression, Type]]:
    """Each argument, with the type of its parameter."""
    if isinstance(callee := get_proper_type(types.get(call.callee)), CallableType):
        places = map_actuals_to_formals(
            call.arg_kinds,
            call.arg_names,
            callee.arg_kinds,
            callee.arg_names,
            lambda at: types[call.args[at]],
        )
        for parameter, given in zip(callee.arg_types, places, strict=True):
            yield from ((call.args[at], parameter) for at in given)


def uses_of_set_order(*paths: Path) -> list[tuple[str, int]]:
    """The file and line of each, in these files and folders."""
    options = Options()
    options.export_types = options.preserve_asts = options.check_untyped_defs = True
    options.incremental = False
    sources = create_source_list([str(path) for path in paths], options)
    result = build.build(sources, options)
    assert not result.errors, result.errors
    found = set()
    for source in sources:
        file = result.files[source.module]
        module = _Module(file.path, get_subexpressions(file), result.types)
        found |= {(file.path, node.lineno) for node in module.offences()}
    return sorted(found)
