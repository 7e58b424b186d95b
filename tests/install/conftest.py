"""Fixtures of the tests that run the packages under systemd."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from debian_container import Container, create_base_root, start_container
from programs import BUILD_DIRECTORY
from test_systemd import build_package


@pytest.fixture(scope="module")
def base_root(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("debian") / "root"
    create_base_root(directory)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def container(base_root: Path, tmp_path: Path) -> Iterator[Container]:
    with start_container(base_root, tmp_path) as new_container:
        yield new_container
    shutil.rmtree(tmp_path / "changes")


@pytest.fixture(scope="module")
def package(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_package(BUILD_DIRECTORY, "product", tmp_path_factory.mktemp("package"))
