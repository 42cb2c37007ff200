"""Joins the linked files into one table of global names, and numbers those names and the files.

MicroPython keeps a dictionary for each module, with an entry for each import, and keeps each distinct name
for good. So on a board every global is known by one number, such as `_71`, in every file that uses it. A file
that has been loaded hands its globals to the built-in names (`share` in lib/loading.py), and keeps none. The
same numbers name the files and the attributes, since those are looked up elsewhere.

A small file under each module's own name gives the programs, which are not linked, what they ask of it.
"""

import ast
import builtins
import re
from array import array
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from io import BytesIO
from types import GeneratorType
from typing import NamedTuple

_FIRST_NUMBER = 40  # those below are parameters (renaming.py)
_BUILT_IN_KINDS = (
    array, bytearray, bytes, BytesIO, deque, float, GeneratorType, int, list, memoryview, OrderedDict,
    OSError, property, range, set, slice, StopIteration, str, tuple, type,
)  # fmt: skip
_Function = ast.FunctionDef | ast.Lambda
_Comprehension = ast.ListComp | ast.SetComp | ast.DictComp | ast.GeneratorExp
_Global = tuple[str, str]  # the module that defines it, and its name there, which is empty for the module


class Joined(NamedTuple):
    files: dict[str, str]  # the numbered name of each module
    texts: dict[str, str]  # of each numbered file
    fronts: dict[str, str]  # the file that stands under each module's own name
    meanings: dict[str, list[str]]  # the attribute and the global that have each number

    def explained(self, traceback: str) -> str:
        """With the source's names of its files, functions and attributes."""
        modules = {file: module for module, file in self.files.items()}
        text = re.sub(r'(?<=File ")_\d+', lambda found: modules.get(found[0], found[0]), traceback)
        return re.sub(r"\b_\d+\b", lambda found: " or ".join(self.meanings.get(found[0], [found[0]])), text)


def joined(sources: Mapping[str, str], users: list[str]) -> Joined:
    """The `sources` are by module, as linking.py leaves them. The programs in `users` stay as they are."""
    trees = {module: ast.parse(source) for module, source in sources.items()}
    asked = {word for source in users for word in _words(ast.parse(source))}
    linker = _Joiner(trees, asked)
    fronts = {module: linker.front(module) for module in trees}
    texts = {linker.files[module]: linker.text(module) for module in trees}
    return Joined(linker.files, texts, fronts, dict(linker.meanings))


def _words(tree: ast.AST) -> Iterator[str]:
    """Every name in it, and every word of its strings but for the docstrings."""
    unread = {node.value for node in ast.walk(tree) if isinstance(node, ast.Expr)}
    for node in ast.walk(tree):
        if not (isinstance(node, ast.Constant) and node in unread):
            texts = (value for _, value in ast.iter_fields(node) if isinstance(value, str))
            yield from (word for text in texts for word in re.findall(r"\w+", text))


def _in_scope(node: ast.AST) -> Iterator[ast.AST]:
    """The nodes under it that may bind a name in its scope."""
    for child in ast.iter_child_nodes(node):
        if not (isinstance(node, ast.comprehension) and child is node.target):
            yield child
            if not isinstance(child, _Function | ast.ClassDef):
                yield from _in_scope(child)


def _bound(scope: ast.AST) -> list[str]:
    """The names that it binds, other than by importing."""
    names, outer = [], set()
    for node in _in_scope(scope):
        match node:
            case (
                ast.Name(name, ast.Store())
                | ast.arg(name)
                | ast.FunctionDef(name)
                | ast.ClassDef(name)
                | ast.ExceptHandler(name=str(name))
            ):
                names.append(name)
            case ast.Global(declared):
                outer.update(declared)
    return [name for name in dict.fromkeys(names) if name not in outer]


class _Joiner:
    def __init__(self, trees: Mapping[str, ast.Module], asked: set[str]) -> None:
        self._trees, self._asked = trees, asked
        self.files = {module: f"_{number}" for number, module in enumerate(trees, _FIRST_NUMBER)}
        self.meanings: dict[str, list[str]] = defaultdict(list)
        self._imports = {module: dict(_imports(tree)) for module, tree in trees.items()}
        self._defined = {module: _bound(tree) for module, tree in trees.items()}
        self._attributes = {name: f"_{n}" for n, name in enumerate(self._own_attributes(), _FIRST_NUMBER)}
        for name, number in self._attributes.items():
            self.meanings[number].append(name)
        self._globals: dict[_Global, str] = {}
        self._number_globals()

    def _own_attributes(self) -> list[str]:
        """Those that only linked code defines and uses."""
        nodes = [node for tree in self._trees.values() for node in ast.walk(tree)]
        own = {name for node in nodes if isinstance(node, ast.ClassDef) for name in _bound(node)}
        own |= {
            one.attr for one in nodes if isinstance(one, ast.Attribute) and isinstance(one.ctx, ast.Store)
        }
        texts = (node for node in nodes if isinstance(node, ast.Constant))
        fixed = self._asked | {word for node in texts for word in _words(node)}
        fixed |= {node.arg for node in nodes if isinstance(node, ast.keyword) and node.arg}
        fixed |= {name for kind in _BUILT_IN_KINDS for name in dir(kind)}
        return sorted(name for name in own - fixed if not re.fullmatch(r"__.*|_m\d+", name))

    def _number_globals(self) -> None:
        """A class keeps its name if it is the first with it. A class's body sees its attributes before the
        globals, so a global that is used there takes a number that no attribute has."""
        in_bodies: set[_Global] = set()
        for module, tree in self._trees.items():
            for kind in (node for node in ast.walk(tree) if isinstance(node, ast.ClassDef)):
                if kind in tree.body and kind.name not in (*self._globals.values(), *dir(builtins)):
                    self._globals[module, kind.name] = kind.name
                parts = [part for one in kind.body for part in _evaluated_at_once(one)]
                used = (self._meant(module, node) for part in parts for node in ast.walk(part))
                in_bodies.update(filter(None, used))
        every = [(module, name) for module, names in self._defined.items() for name in names]
        every += [self._origin(*one) for names in self._imports.values() for one in names.values()]
        every = [one for one in dict.fromkeys(every) if one not in self._globals and not self._is_linked(one)]
        free = [one for one in every if one not in in_bodies]
        numbers = dict(zip(free, range(len(free)), strict=True))
        apart = (one for one in every if one in in_bodies)
        numbers |= {one: n for n, one in enumerate(apart, max(len(free), len(self._attributes)))}
        for one, number in numbers.items():
            self._globals[one] = f"_{_FIRST_NUMBER + number}"
            self.meanings[self._globals[one]].append(one[1] or one[0])

    def _is_linked(self, one: _Global) -> bool:
        """Whether it is one of the linked modules."""
        return not one[1] and one[0] in self._trees

    def _origin(self, module: str, name: str) -> _Global:
        if name in self._imports.get(module, ()):
            return self._origin(*self._imports[module][name])
        return (f"{module}.{name}", "") if f"{module}.{name}" in self._trees else (module, name)

    def _meant(self, module: str, node: ast.AST) -> _Global | None:
        """The global that `name` or `module.name` stands for, unless a local hides it."""
        match node:
            case ast.Name(name) if name in self._imports[module] or name in self._defined[module]:
                return self._origin(module, name)
            case ast.Attribute(ast.Name() as owner, name):
                if (found := self._meant(module, owner)) and self._is_linked(found):
                    return self._origin(found[0], name)
        return None

    def front(self, module: str) -> str:
        offered = {
            name: self._origin(module, name) for name in (*self._defined[module], *self._imports[module])
        }
        given = {name: self._globals.get(one) for name, one in offered.items() if name in self._asked}
        lines = [f"__import__({self.files[module]!r})"] if offered else []
        return "\n".join(lines + [f"{name} = {short}" for name, short in given.items() if short])

    def text(self, module: str) -> str:
        def short(node: ast.AST) -> str | None:
            found = self._meant(module, node)
            if found and self._is_linked(found):
                raise SyntaxError(f"{module} uses the module {found[0]} as a value, which a board cannot")
            return found and self._globals[found]

        def imported(node: ast.Import | ast.ImportFrom) -> list[ast.stmt]:
            lines = []
            for name, (source, _) in _imports(node):
                origin = self._origin(module, name)
                if self._is_linked(origin) or origin[1] in self._defined.get(origin[0], ()):
                    files = (self.files[one] for one in (source, origin[0]) if self._has_code(one))
                    lines += [f"__import__({file!r})" for file in files]
                else:
                    head = "from {} import {}".format(*origin) if origin[1] else f"import {origin[0]}"
                    lines.append(f"{head} as {self._globals[origin]}")
            return ast.parse("\n".join(dict.fromkeys(lines)) or "pass").body

        tree = _Renamer(short, imported, self._attributes).visit(self._trees[module])
        return f"{ast.unparse(ast.fix_missing_locations(tree))}\n__import__('loading').share(globals())"

    def _has_code(self, module: str) -> bool:
        return bool(self._defined.get(module) or self._imports.get(module))


def _imports(tree: ast.AST) -> Iterator[tuple[str, _Global]]:
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom):
            yield from ((one.asname or one.name, (node.module or "", one.name)) for one in node.names)
        elif isinstance(node, ast.Import):
            yield from ((one.asname or one.name, (one.name, "")) for one in node.names)


def _evaluated_at_once(node: ast.AST) -> list[ast.expr] | list[ast.AST]:
    """Of a function, these parts belong to the scope around it."""
    if not isinstance(node, _Function):
        return [node]
    return [*getattr(node, "decorator_list", ()), *node.args.defaults, *filter(None, node.args.kw_defaults)]


class _Renamer(ast.NodeTransformer):
    """Renames one file's globals and attributes, by Python's rules of scope."""

    def __init__(
        self,
        short: Callable[[ast.AST], str | None],
        imported: Callable[[ast.Import | ast.ImportFrom], list[ast.stmt]],
        attributes: Mapping[str, str],
    ) -> None:
        self._short, self._attributes = short, attributes
        self._imported = imported
        self._locals: set[str] = set()
        self._members: set[str] | None = None  # in a class's body, those that it has bound so far

    def _renamed(self, name: str, is_bound: bool) -> str:
        if self._members is not None and (is_bound or name in self._members):
            return self._attributes.get(name, name)
        return name if name in self._locals else self._short(ast.Name(name)) or name

    def visit_Name(self, node: ast.Name) -> ast.AST:
        return ast.Name(self._renamed(node.id, isinstance(node.ctx, ast.Store)), node.ctx)

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        is_global = isinstance(node.value, ast.Name) and node.value.id not in self._locals
        if is_global and (short := self._short(node)):
            return ast.Name(short, node.ctx)
        return ast.Attribute(self.visit(node.value), self._attributes.get(node.attr, node.attr), node.ctx)

    def visit_Global(self, node: ast.Global) -> ast.AST:
        return ast.Global([self._renamed(name, True) for name in node.names])

    def visit_ExceptHandler(self, node: ast.ExceptHandler) -> ast.AST:
        node.name = node.name and self._renamed(node.name, True)
        return self.generic_visit(node)

    def visit_ClassDef(self, node: ast.ClassDef) -> list[ast.stmt]:
        """It keeps its `__name__`. Its dictionary has no use for the two entries that Python gives it."""
        node.bases = [self.visit(one) for one in node.bases]
        node.decorator_list = [self.visit(one) for one in node.decorator_list]
        outer, body = self._members, ast.parse("del __module__, __qualname__").body
        members = self._members = set()
        for statement in node.body:
            bound = _bound(ast.Module([statement], []))
            changed = self.visit(statement)
            body += changed if isinstance(changed, list) else [changed]
            members.update(bound)
        self._members, node.body = outer, body
        if (short := self._renamed(node.name, True)) == node.name:
            return [node]
        return [node, *ast.parse(f"{short} = {node.name}; del {node.name}").body]

    def _function(self, node: _Function) -> ast.AST:
        names = _bound(node)
        if isinstance(node, ast.FunctionDef):
            node.name = self._renamed(node.name, True)
            node.decorator_list = [self.visit(one) for one in node.decorator_list]
        node.args = self.visit(node.args)
        around = node.args, getattr(node, "decorator_list", [])
        node.args, node.decorator_list = None, []  # type: ignore[assignment, union-attr]
        self._within(node, names)
        node.args, node.decorator_list = around  # type: ignore[union-attr]
        return node

    def _comprehension(self, node: _Comprehension) -> ast.AST:
        first = node.generators[0]
        source, first.iter = self.visit(first.iter), ast.Constant(None)
        targets = (one for part in node.generators for one in ast.walk(part.target))
        self._within(node, [one.id for one in targets if isinstance(one, ast.Name)])
        first.iter = source
        return node

    def _within(self, scope: ast.AST, names: list[str]) -> None:
        outer = self._locals, self._members
        self._locals, self._members = self._locals.union(names), None
        self.generic_visit(scope)
        self._locals, self._members = outer

    def visit(self, node: ast.AST):  # type: ignore[no-untyped-def]
        if isinstance(node, _Function):
            return self._function(node)
        if isinstance(node, _Comprehension):
            return self._comprehension(node)
        return self._imported(node) if isinstance(node, ast.Import | ast.ImportFrom) else super().visit(node)
