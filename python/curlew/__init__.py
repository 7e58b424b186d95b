"""Bounded, monotonic time from curlewd, through the C interface of libcurlew."""

from curlew._clock import Clock, Reading, Stamp, Status
from curlew._stamp_writer import StampWriter
from curlew._stream import StreamBatch, StreamError, StreamSlice, follow_stream
from curlew._system_time import StampBatch, SystemTimeConverter

__all__ = [
    "Clock",
    "Reading",
    "Stamp",
    "StampBatch",
    "StampWriter",
    "Status",
    "StreamBatch",
    "StreamError",
    "StreamSlice",
    "SystemTimeConverter",
    "follow_stream",
]
