"""A table of designs by name, in which a rival is imported only when it is asked for.

A rival is a design that a default is measured against. The rivals are in the package `frostline.rivals`,
which the wheel leaves out.
"""

from collections.abc import Iterator, Mapping
from importlib import import_module
from importlib.util import find_spec
from typing import TypeVar

from frostline.errors import UserError

_RIVALS = "frostline.rivals"

Design = TypeVar("Design")


class Designs(Mapping[str, Design]):
    """A mapping from names to designs, which imports a rival only when it is asked for.

    Where the rivals are not installed, asking for one raises `UserError`, even with `in`.
    """

    def __init__(
        self, kind: str, own: Mapping[str, Design], rivals: Mapping[str, str], frozen: Mapping[str, str]
    ) -> None:
        """Make the table from the package's `own` designs and the `rivals`.

        `rivals` gives each rival's place in `rivals/` as "module:Class". `frozen` gives the last commit of
        each design that no longer runs.
        """
        self._frozen = frozen
        self.rivals = rivals
        self._kind = kind
        self._names = (*own, *rivals)
        self._loaded = dict(own)

    def __getitem__(self, name: str) -> Design:
        if name in self._frozen:
            raise UserError(
                f"the {self._kind} {name!r} needs a round that motes no longer have; run it from commit "
                f"{self._frozen[name]} of the repository (rivals/README.md)"
            )
        if name not in self._loaded:
            module, _, design = self.rivals[name].partition(":")
            if find_spec(_RIVALS) is None:
                raise UserError(
                    f"the {self._kind} {name!r} is kept only for comparison, and this installation leaves "
                    "it out; run it from a checkout of the repository, after `make install`"
                )
            self._loaded[name] = getattr(import_module(f"{_RIVALS}.{module}"), design)
        return self._loaded[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)
