"""The manual names only commands and options that the program has, also where no test runs them."""

import re
from pathlib import Path

import click
import pytest

from frostline.cli.main import frostline

PAGES = sorted((Path(__file__).parents[2] / "docs").glob("*.md"))


def unknown_words(line: str) -> list[str]:
    command, words = frostline, line.split()
    while isinstance(command, click.Group) and words:
        name = words.pop(0)
        command = command.get_command(click.Context(command), name)
        if command is None:
            return [name]
    options = {name for param in command.params for name in (*param.opts, *param.secondary_opts)}
    return [word for word in words if word.startswith("--") and word not in {*options, "--help"}]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_command_and_option_exists(page: Path) -> None:
    lines = re.findall(r"(?:^ *|[`{] ?|bin/)frostline (\w[^`\n|;#]*)", page.read_text(), re.MULTILINE)
    assert {line: words for line in lines if (words := unknown_words(line))} == {}


def test_a_wrong_command_or_option_is_caught() -> None:
    assert unknown_words("survey old bench") == ["old"]
    assert unknown_words("survey new bench --motes 6 --moats 6") == ["--moats"]
