"""The manual's links resolve, and it names every command and option of the programs."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program

DOCS_DIRECTORY = SOURCE_DIRECTORY / "docs"
BENCH_DOCS_DIRECTORY = SOURCE_DIRECTORY / "bench/docs"
MANUAL_PAGES = [*DOCS_DIRECTORY.rglob("*.md"), *BENCH_DOCS_DIRECTORY.glob("*.md")]
PAGES = [*SOURCE_DIRECTORY.glob("*.md"), *MANUAL_PAGES]
MAN_PAGES = list((SOURCE_DIRECTORY / "packaging/man").iterdir())


def read_pages(*paths: Path) -> str:
    return "\n".join(path.read_text(encoding="utf-8") for path in paths)


def list_links(page: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the fragment of each relative link."""
    for path, fragment in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", read_pages(page)):
        yield (page.parent / path).resolve() if path else page, fragment


def list_fragments(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_pages(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def list_help_terms(program: str, *subcommands: str) -> Iterator[str]:
    """Yields the long options and the subcommands, recursively."""
    output = run_program(program, *subcommands, "--help").stdout
    yield from re.findall(r"--[a-z-]+", output)
    for name in re.findall(r"^  ([a-z][a-z-]+)", output.partition("Subcommands:")[2], re.MULTILINE):
        yield name
        yield from list_help_terms(program, *subcommands, name)


def test_links_resolve() -> None:
    broken_links = [
        (page.name, target.name, fragment)
        for page in PAGES
        for target, fragment in list_links(page)
        if not target.exists() or (fragment and fragment not in list_fragments(target))
    ]
    assert broken_links == []


def test_readmes_link_every_page() -> None:
    directories = [SOURCE_DIRECTORY, DOCS_DIRECTORY, BENCH_DOCS_DIRECTORY]
    readmes = [directory / "README.md" for directory in directories]
    targets = {target for readme in readmes for target, _ in list_links(readme)}
    assert set(MANUAL_PAGES) - targets == set()


def test_man_pages_name_installed_pages() -> None:
    directories = {"curlew": DOCS_DIRECTORY, "curlew-bench": BENCH_DOCS_DIRECTORY}
    names = re.findall(r"/usr/share/doc/([\w-]+)/(\S+\.md)", read_pages(*MAN_PAGES))
    assert names
    assert [name for package, name in names if not (directories[package] / name).exists()] == []


@pytest.mark.parametrize("program", ["curlewd", "curlew-server", "curlewctl", "curlew-bench"])
def test_every_option_and_subcommand_is_documented(program: str) -> None:
    text = read_pages(*MANUAL_PAGES)
    terms = set(list_help_terms(program)) - {"--help", "--version"}
    assert terms
    assert terms - set(re.findall(r"[a-z-]+", text)) == set()


def test_default_ports_are_distinct() -> None:
    """One machine can run every service and both nginx configurations."""
    sources = read_pages(
        *SOURCE_DIRECTORY.glob("src/**/*.cpp"), *SOURCE_DIRECTORY.glob("src/**/*.h")
    )
    ports = re.findall(r"kDefault\w*Port = (\d+);", sources)
    configurations = read_pages(*SOURCE_DIRECTORY.glob("packaging/nginx/*.conf"))
    ports += re.findall(r"^ *listen (\d+)", configurations, re.MULTILINE)
    assert len(set(ports)) == len(ports) >= 5
