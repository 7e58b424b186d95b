"""Declares the types and functions of curlew.h."""

import ctypes
import os
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_uint64, c_void_p
from pathlib import Path


class CStamp(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("time_ns", "earliest_ns", "latest_ns")]


class CReading(ctypes.Structure):
    _fields_ = [
        ("counter", c_uint64),
        ("stamp", CStamp),
        ("rate_ppb", ctypes.c_double),
        ("rate_bound_ppb", ctypes.c_double),
        ("status", ctypes.c_int32),
        ("route_compensated", ctypes.c_int32),
    ]


class CStampFileOptions(ctypes.Structure):
    _fields_ = [
        ("max_file_size", c_uint64),
        ("max_file_age_ns", c_uint64),
        ("buffer_event_count", c_uint64),
        ("refuses_when_full", ctypes.c_uint32),
    ]


def load_library() -> ctypes.CDLL:
    """Loads the library of this package or this checkout, or else the dynamic loader's."""
    soname = "libcurlew.so.1"
    package_directory = Path(__file__).resolve().parent
    paths = [package_directory / soname, package_directory.parent.parent / "build/lib" / soname]
    return ctypes.CDLL(next((str(path) for path in paths if path.exists()), soname))


def encode_path(path: str | os.PathLike[str]) -> bytes:
    encoded_path = os.fsencode(path)
    if b"\0" in encoded_path:
        raise ValueError(f"path must not contain a null byte, got {path!r}")
    return encoded_path


def check_signed(name: str, value: int) -> None:
    """ctypes would silently drop the high bits of `value`."""
    if not -(2**63) <= value < 2**63:
        raise ValueError(f"{name} must fit in 64 bits, got {value}")


def declare_function(name: str, result_type: type | None, *argument_types: type) -> None:
    function = getattr(library, name)
    function.restype = result_type
    function.argtypes = argument_types


library = load_library()
declare_function("curlew_open", c_void_p, c_char_p)
declare_function("curlew_close", None, c_void_p)
declare_function("curlew_now", c_int, c_void_p, POINTER(CStamp))
declare_function("curlew_read", c_int, c_void_p, POINTER(CReading))
declare_function("curlew_get_commit_timestamp", c_int, c_void_p, POINTER(ctypes.c_int64))
declare_function("curlew_has_passed", c_int, c_void_p, ctypes.c_int64)
declare_function("curlew_has_not_arrived", c_int, c_void_p, ctypes.c_int64)
declare_function("curlew_wait_until_passed", c_int, c_void_p, ctypes.c_int64, ctypes.c_int64)
declare_function("curlew_create_converter", c_int, c_void_p, POINTER(c_void_p))
declare_function("curlew_declare_max_slew", None, c_void_p, ctypes.c_uint32)
declare_function("curlew_close_converter", None, c_void_p)
declare_function(
    "curlew_convert_system_time", c_int, c_void_p, ctypes.c_int64, ctypes.c_uint32, POINTER(CStamp)
)
declare_function(
    "curlew_convert_system_times",
    c_size_t,
    *(c_void_p, c_void_p, c_size_t, ctypes.c_uint32, c_void_p, c_void_p),
)
declare_function("curlew_read_counter", c_uint64, c_void_p)
declare_function(
    "curlew_convert_counters", c_size_t, c_void_p, c_void_p, c_size_t, POINTER(CStamp), c_void_p
)
declare_function(
    "curlew_create_stamp_writer", c_int, c_char_p, POINTER(CStampFileOptions), POINTER(c_void_p)
)
declare_function("curlew_append_stamp", c_int, c_void_p, POINTER(CStamp), c_uint64)
declare_function("curlew_append_event", c_int, c_void_p, c_void_p, c_uint64)
declare_function("curlew_append_captured_event", c_int, c_void_p, c_void_p, c_uint64, c_uint64)
declare_function("curlew_set_watermark_delay", c_int, c_void_p, ctypes.c_int64)
declare_function("curlew_describe_stamp_error", c_char_p, c_int)
declare_function("curlew_flush_stamp_file", c_int, c_void_p)
declare_function("curlew_prepare_exit", c_int, c_void_p)
declare_function("curlew_close_stamp_file", c_int, c_void_p)
