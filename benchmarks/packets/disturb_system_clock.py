"""Steps or slews the system clock at random. Needs root; run it only on a disposable machine."""

import argparse
import ctypes
import os
import random
import time

ADJ_FREQUENCY = 0x2
ADJ_SETOFFSET = 0x100
ADJ_NANO = 0x2000
ADJ_TICK = 0x4000
NOMINAL_TICK_US = 10_000


def adjust_clock(modes: int, step_ns: int = 0, slew_ppm: float = 0) -> None:
    # struct timex of a 64-bit system, as 26 words.
    timex = (ctypes.c_int64 * 26)(modes)
    tick_change_us = round(slew_ppm / 100)
    timex[2] = round((slew_ppm - 100 * tick_change_us) * 65536)
    timex[9], timex[10] = divmod(step_ns, 10**9)
    timex[11] = NOMINAL_TICK_US + tick_change_us
    if ctypes.CDLL(None, use_errno=True).adjtimex(timex) < 0:
        raise OSError(ctypes.get_errno(), f"adjtimex: {os.strerror(ctypes.get_errno())}")


def disturb_once(kind: str, mean_gap_seconds: float) -> None:
    sign = random.choice((-1, 1))
    if kind == "slews":
        adjust_clock(ADJ_TICK | ADJ_FREQUENCY, slew_ppm=sign * 10 ** random.uniform(0, 5))
        try:
            time.sleep(random.uniform(0, 2 * mean_gap_seconds))
        finally:
            adjust_clock(ADJ_TICK | ADJ_FREQUENCY)
        return
    step_ns = sign * round(10 ** random.uniform(3, 12))
    adjust_clock(ADJ_SETOFFSET | ADJ_NANO, step_ns)
    try:
        time.sleep(random.uniform(0, 0.001 if kind == "step-pairs" else 2 * mean_gap_seconds))
    finally:
        adjust_clock(ADJ_SETOFFSET | ADJ_NANO, -step_ns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "kind",
        choices=("steps", "step-pairs", "slews"),
        help="steps of 1 us to 1,000 s; the same, undone within 1 ms; or slews of 1 ppm to 10%%",
    )
    parser.add_argument("duration_seconds", type=float)
    parser.add_argument("mean_gap_seconds", type=float)
    arguments = parser.parse_args()
    end_time = time.monotonic() + arguments.duration_seconds
    while time.monotonic() < end_time:
        disturb_once(arguments.kind, arguments.mean_gap_seconds)
        time.sleep(random.uniform(0, 2 * arguments.mean_gap_seconds))


if __name__ == "__main__":
    main()
