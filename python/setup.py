"""Compiles libcurlew into the package, which needs a compiler and the headers of zlib and zstd."""

import os
import re
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
MODULES = ("client", "stamp_format", "stamp_writer")
SYMBOL_MAP = SOURCE_DIRECTORY / "src/stamp_writer/exported_symbols.map"


class BuildSharedLibrary(build_ext):
    def finalize_options(self) -> None:
        super().finalize_options()
        self.force = True  # setuptools would reuse the library after a change of a header.

    def get_ext_filename(self, fullname: str) -> str:
        return fullname.replace(".", os.sep) + ".so.1"


library = Extension(
    "curlew.libcurlew",
    sources=sorted(
        str(path) for name in MODULES for path in SOURCE_DIRECTORY.glob(f"src/{name}/*.cpp")
    ),
    libraries=["z", "zstd"],
    include_dirs=[str(SOURCE_DIRECTORY / name) for name in ("include", "src")],
    extra_compile_args=["-std=c++20", "-g0", "-ffp-contract=off", "-fvisibility=hidden"],
    extra_link_args=[f"-Wl,-z,nodelete,--version-script={SYMBOL_MAP}"],
)
(version,) = re.findall(r"Curlew VERSION (\S+)", (SOURCE_DIRECTORY / "CMakeLists.txt").read_text())
setup(version=version, ext_modules=[library], cmdclass={"build_ext": BuildSharedLibrary})
