"""The documents' relative links. `make docs` checks them again as MkDocs reads them."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
FOLDERS = ".", "benchmarks", "checks", "docs", "journal", "journal/*", "model", "rivals"
PAGES = sorted(page for folder in FOLDERS for page in ROOT.glob(f"{folder}/*.md"))


def prose_of(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```$", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def links_of(page: Path) -> Iterator[tuple[Path, str]]:
    """Each file that it links to, and the anchor there, if any."""
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose_of(page))):
        if "://" not in link:
            path, _, anchor = link.partition("#")
            yield (page.parent / path if path else page).resolve(), anchor


def anchors_of(page: Path) -> set[str]:
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ (.*)$", prose_of(page), re.MULTILINE)
    words = (re.sub(r"\]\(.*?\)", "", heading).lower() for heading in headings)
    return {re.sub(r"[^\w -]", "", one).replace(" ", "-") for one in words}


def broken_links(page: Path) -> list[str]:
    return [
        f"{target.name}#{anchor}"
        for target, anchor in links_of(page)
        if not target.exists() or (anchor and anchor not in anchors_of(target))
    ]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_leads_somewhere(page: Path) -> None:
    assert broken_links(page) == []


def test_a_missing_file_or_heading_is_caught(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text("# The drone's `fly`\n[a](#the-drones-fly) [b](page.md#gone) [c](gone.md) `[d](code)`\n")
    assert broken_links(page) == ["page.md#gone", "gone.md#"]


def test_the_readme_and_the_site_list_every_page() -> None:
    linked, menu = {target for target, _ in links_of(ROOT / "README.md")}, (ROOT / "mkdocs.yml").read_text()
    pages = list((ROOT / "docs").glob("*.md"))
    assert pages
    assert [
        page.name for page in pages if page.resolve() not in linked or f"docs/{page.name}" not in menu
    ] == []


def test_every_page_that_the_code_names_exists() -> None:
    folders = "benchmarks", "checks", "examples", "micro", "model", "rivals", "scenarios", "src", "tests"
    suffixes = ".py", ".toml", ".pml", ".lua", ".service", ".md"
    files = [file for folder in folders for file in (ROOT / folder).rglob("*") if file.suffix in suffixes]
    named = {(file, page) for file in files for page in re.findall(r"\bdocs/[\w-]+\.md", file.read_text())}
    assert named
    assert sorted(f"{file}: {page}" for file, page in named if not (ROOT / page).exists()) == []
