"""Links the mote's files for a board, as a C linker would: only what a program can reach is kept.

The source is shared with the drone and the simulator, and is written for readers. On a board each function,
name and import takes room, so three things are done to a copy before it is compiled:

- annotations go, with the imports that only they use;
- a constant that is a small integer is written where it is used;
- a function, class or variable goes if no code that is kept mentions its name.

The last goes by names alone, so it keeps too much and never too little. A word in a string is a mention too.
What is left then gets shorter names (renaming.py).
"""

import ast
import re
from collections.abc import Iterable, Iterator, Mapping
from importlib import import_module

from micro.renaming import shorten_names

_SMALL_INTEGERS = range(-(2**30), 2**30)  # which take no heap on a 32-bit board


def linked(sources: Mapping[str, str], constants_of: Iterable[str], users: Iterable[str]) -> dict[str, str]:
    """The `sources`, by module, with only what the programs in `users` can reach.

    The constants of the modules in `constants_of` are read from CPython's import of them.
    """
    trees = {module: _bare(source) for module, source in sources.items()}
    for module in constants_of:
        _inline_constants(trees[module], vars(import_module(module)))
    programs = [_bare(source) for source in users]
    reached = _reached(trees.values(), programs)
    for tree in trees.values():
        tree.body = _kept(tree.body, reached)
    _drop_unused_imports(trees, programs)
    shorten_names(list(trees.values()), programs)
    return {module: ast.unparse(ast.fix_missing_locations(tree)) for module, tree in trees.items()}


class _Bare(ast.NodeTransformer):
    """Removes what only readers and the type checker need."""

    def visit_Expr(self, node: ast.Expr) -> ast.AST:
        return ast.Pass() if isinstance(node.value, ast.Constant) else self.generic_visit(node)

    def visit_Assert(self, _: ast.Assert) -> ast.AST:
        return ast.Pass()

    def visit_ClassDef(self, node: ast.ClassDef) -> ast.AST:
        self.generic_visit(node)
        if "Protocol" in map(ast.unparse, node.bases):  # whose empty methods only describe an interface
            empty = [one for one in node.body if isinstance(one, ast.FunctionDef) and _is_empty(one)]
            node.body = [one for one in node.body if one not in empty] or [ast.Pass()]
        return node

    def visit_arg(self, node: ast.arg) -> ast.AST:
        return ast.arg(node.arg)

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        node.returns = None
        return self.generic_visit(node)

    def visit_AnnAssign(self, node: ast.AnnAssign) -> ast.AST:
        return ast.Assign([node.target], self.visit(node.value)) if node.value else ast.Pass()

    def visit_If(self, node: ast.If) -> ast.AST:
        is_for_types = ast.unparse(node.test) == "TYPE_CHECKING" and not node.orelse
        return ast.Pass() if is_for_types else self.generic_visit(node)

    def visit_Call(self, node: ast.Call) -> ast.AST:
        is_cast = isinstance(node.func, ast.Name) and node.func.id == "cast"
        return self.generic_visit(node) if not is_cast else ast.copy_location(self.visit(node.args[1]), node)


def _is_empty(function: ast.FunctionDef) -> bool:
    return all(isinstance(one, ast.Pass) for one in function.body)


def _bare(source: str) -> ast.Module:
    tree: ast.Module = _Bare().visit(ast.parse(source))
    return tree


def _inline_constants(tree: ast.Module, values: Mapping[str, object]) -> None:
    """A constant is a name in capitals that only the module's top level binds."""
    inner = (node for one in tree.body if not isinstance(one, ast.Assign) for node in ast.walk(one))
    rebound = {node.id for node in inner if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}

    class Inliner(ast.NodeTransformer):
        def visit_Name(self, node: ast.Name) -> ast.AST:
            value = values.get(node.id)
            is_constant = node.id.isupper() and node.id not in rebound and isinstance(node.ctx, ast.Load)
            if is_constant and type(value) is int and value in _SMALL_INTEGERS:
                return ast.Constant(value) if value >= 0 else ast.UnaryOp(ast.USub(), ast.Constant(-value))
            return node

    Inliner().visit(tree)


def _defined_by(statement: ast.stmt) -> set[str]:
    """The names without which the statement is not needed. One that gives none is always needed."""
    match statement:
        case ast.FunctionDef(name) | ast.ClassDef(name) | ast.Assign([ast.Name(name)]):
            return set() if name.startswith("__") else {name}
        case ast.Assign([ast.Tuple(parts)]) if all(isinstance(part, ast.Name) for part in parts):
            return {ast.unparse(part) for part in parts}
    return set()


def _kept(body: list[ast.stmt], reached: set[str]) -> list[ast.stmt]:
    kept = [one for one in body if not _defined_by(one) or _defined_by(one) & reached]
    for one in kept:
        if isinstance(one, ast.ClassDef):
            one.body = _kept(one.body, reached) or [ast.Pass()]
    return kept


def _mentions(node: ast.AST) -> Iterator[str]:
    for one in ast.walk(node):
        match one:
            case ast.Name(name, ast.Load()) | ast.Attribute(attr=name) | ast.AugAssign(ast.Name(name)):
                yield name
            case ast.Constant(str(text)):
                yield from re.findall(r"\w+", text)
            case ast.alias(name, str()):  # which is then mentioned by its other name
                yield name


def _imported(tree: ast.Module) -> Iterator[tuple[str, str]]:
    """Each module and name that the code imports with `from`."""
    for one in ast.walk(tree):
        if isinstance(one, ast.ImportFrom):
            yield from ((one.module or "", alias.name) for alias in one.names)


def _reached(trees: Iterable[ast.Module], programs: list[ast.Module]) -> set[str]:
    reached = {name for program in programs for name in _mentions(program)}
    reached |= {name for program in programs for _, name in _imported(program)}
    waiting = [one for tree in trees for one in tree.body]
    while needed := [one for one in waiting if not _defined_by(one) or _defined_by(one) & reached]:
        waiting = [one for one in waiting if _defined_by(one) and not _defined_by(one) & reached]
        for one in needed:
            if isinstance(one, ast.ClassDef):
                waiting += one.body
                reached.update(name for part in one.bases + one.decorator_list for name in _mentions(part))
            else:
                reached.update(_mentions(one))
    return reached


def _drop_unused_imports(trees: Mapping[str, ast.Module], programs: list[ast.Module]) -> None:
    """An import stays if its file uses the name, or if another file that uses it takes it from there."""
    used = {(module, name) for module, tree in trees.items() for name in _mentions(tree)}
    used |= {pair for program in programs for pair in _imported(program)}
    imports = [(module, pair) for module, tree in trees.items() for pair in _imported(tree)]
    while more := {pair for module, pair in imports if (module, pair[1]) in used} - used:
        used |= more

    class Dropper(ast.NodeTransformer):
        def __init__(self, module: str) -> None:
            self._module = module

        def visit_ImportFrom(self, node: ast.ImportFrom) -> ast.AST:
            node.names = [alias for alias in node.names if (self._module, alias.name) in used]
            return node if node.names else ast.Pass()

    for module, tree in trees.items():
        Dropper(module).visit(tree)
