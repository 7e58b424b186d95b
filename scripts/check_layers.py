"""Checks that #include lines point one way, and that no two headers define the same type."""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
# Modules without I/O, and the client library, with everything that they may include.
RESTRICTED_MODULES: dict[str, set[str]] = {
    "curlew": set(),
    "client": {"curlew"},
    "stamp_format": {"curlew"},
    "stamp_writer": {"curlew", "client", "stamp_format"},
    "estimator": {"common"},
    "ntp": {"common"},
    "ptp": {"common", "ntp"},
    "host": {"common", "curlew", "client", "estimator", "ntp", "ptp"},
}


def read_module_order() -> list[str]:
    """Returns the modules, lowest first, from the table in docs/reference/architecture.md."""
    text = (SOURCE_DIRECTORY / "docs/reference/architecture.md").read_text()
    section = text.partition("## Source directories")[2].partition("\n## ")[0]
    first_column = "".join(re.findall(r"^\| `[^|]*", section, re.MULTILINE))
    return re.findall(r"`(?:include/)?(\w+)`", first_column)


def read_dependencies() -> dict[str, set[str]]:
    """Returns the project directories that each directory includes."""
    roots = [SOURCE_DIRECTORY / "src", SOURCE_DIRECTORY / "include", SOURCE_DIRECTORY]
    dependencies: dict[str, set[str]] = defaultdict(set)
    for root in roots:
        tree = root / "bench" if root == SOURCE_DIRECTORY else root
        for path in [*tree.rglob("*.h"), *tree.rglob("*.cpp")]:
            directory = str(path.parent.relative_to(root))
            for included in re.findall(r'^#include ["<](.+)/', path.read_text(), re.MULTILINE):
                if included != directory and any((other / included).is_dir() for other in roots):
                    dependencies[directory].add(included)
    return dependencies


def get_module(directory: str) -> str:
    return directory.split("/")[0]


def is_permitted(directory: str, included: str, lower_modules: list[str]) -> bool:
    module, included_module = get_module(directory), get_module(included)
    if module == included_module:
        return (directory, included) != ("estimator/bound", "estimator/point")
    return included_module in RESTRICTED_MODULES.get(module, lower_modules)


def find_include_violations(dependencies: dict[str, set[str]]) -> Iterator[str]:
    modules = read_module_order()
    for directory, included_directories in dependencies.items():
        if (module := get_module(directory)) not in modules:
            yield f"docs/reference/architecture.md does not list {module}"
            continue
        for included in included_directories:
            if not is_permitted(directory, included, modules[: modules.index(module)]):
                yield f"{directory} must not include {included}"
    # The top directory of the estimator holds both the layers' shared types and their combination.
    graph = {**dependencies, "estimator": {"common"}}
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        yield "include cycle: " + " <- ".join(error.args[1])


def list_type_names(header: Path) -> Iterator[str]:
    """Yields the qualified name of each type and alias that `header` defines in a namespace."""
    namespaces: list[str] = []
    for line in header.read_text().splitlines():
        if match := re.match(r"namespace (\S+) \{$", line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace "):
            namespaces.pop()
        elif match := re.match(r"(?:enum class|class|struct|using) (\w+)(?: final)? [:={]", line):
            yield "::".join([*namespaces, match[1]])


def find_repeated_types() -> Iterator[str]:
    """The linker silently merges the inline functions of two types with one name."""
    headers: dict[str, Path] = {}
    for root in ("include", "src", "bench", "tests", "benchmarks"):
        for header in sorted((SOURCE_DIRECTORY / root).rglob("*.h")):
            for name in list_type_names(header):
                if headers.setdefault(name, header) != header:
                    yield f"{name} is defined in both {headers[name]} and {header}"


if __name__ == "__main__":
    violations = [*find_include_violations(read_dependencies()), *find_repeated_types()]
    sys.exit("\n".join(violations) or 0)
