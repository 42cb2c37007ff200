"""A TOML file that a person wrote, as structs. Each key's type has a description, which an error offers."""

import difflib
import re
import tomllib
import unicodedata
from collections.abc import Mapping
from datetime import date
from functools import cache
from pathlib import Path
from types import MappingProxyType
from typing import Any, TypeVar, get_args

import msgspec
from msgspec import Struct

from frostline.errors import UserError
from frostline.inputs.text import MEGABYTES_MAX, read_text

_Table = TypeVar("_Table", bound=Struct)
_Wider = Mapping[Any, Any]  # for a struct, a subclass with more keys that is read in its place


def read_toml(path: Path, megabytes_max: int = MEGABYTES_MAX) -> dict[str, Any]:
    return toml_in(read_text(path, megabytes_max=megabytes_max), path)


def toml_in(text: str, path: str | Path) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        found = ""
        if place := re.search(r"at line (\d+), column (\d+)\)$", str(error)):
            rest = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :]
            if not rest[:1].isascii():  # as a word processor leaves, and an editor does not show
                found = f", where there is a {unicodedata.name(rest[0], 'strange character').lower()}"
        raise UserError(f"{path}: not valid TOML; mend this: {error}{found}") from error


def convert(table: object, schema: type[_Table], where: str, wider: _Wider = MappingProxyType({})) -> _Table:
    """Convert a TOML table to the struct `schema`, or raise a `UserError` that says how to mend it.

    It goes key by key, because msgspec's own message for a whole table would name no mend.
    """
    schema = wider.get(schema, schema)
    fields = _fields_of(schema)
    if not isinstance(table, Mapping):
        raise UserError(f"{where}not a table; make it one, with keys among {', '.join(fields)}")
    for key in table:
        if key not in fields:
            likely = difflib.get_close_matches(key, fields, n=1)
            mend = f"did you mean `{likely[0]}`?" if likely else f"use only {', '.join(fields)}"
            raise UserError(f"{where}unknown key `{key:.60}`; {mend}")
    for key, field in fields.items():
        if field.required and key not in table:
            raise UserError(f"{where}`{key}` is missing; add it")
    converted: _Table = schema(
        **{fields[key].name: _value(table[key], fields[key].type, key, where, wider) for key in table}
    )
    return converted


@cache
def _fields_of(schema: type[Struct]) -> dict[str, msgspec.structs.FieldInfo]:
    return {field.encode_name: field for field in msgspec.structs.fields(schema)}


def _value(value: object, annotation: Any, key: str, where: str, wider: _Wider) -> object:
    if type(None) in get_args(annotation):
        annotation = get_args(annotation)[0]
    if isinstance(annotation, type) and issubclass(annotation, Struct):
        return convert(value, annotation, f"{where}{key}: ", wider)
    inner, *metas = get_args(annotation)
    if not metas:  # a list of tables
        if not isinstance(value, list):
            raise UserError(f"{where}`{key}` is not a list of tables; head each with [[{key}]]")
        return [
            convert(item, inner, f"{where}{key} {number}: ", wider) for number, item in enumerate(value, 1)
        ]
    try:
        return msgspec.convert(value, annotation)
    except msgspec.ValidationError as error:
        shown = value.isoformat() if isinstance(value, date) else repr(value)
        raise UserError(f"{where}`{key}` is {shown:.60}; make it {metas[0].description}") from error
