"""Steps and slews this machine's real system clock. Only for a disposable machine."""

import ctypes
import os
import random
import time

from check_promises.true_time import read_true_ns
from check_promises.workload.session import Session

_ADJ_SETOFFSET, _ADJ_NANO, _ADJ_TICK = 0x100, 0x2000, 0x4000
# Indexes into struct timex, as 64-bit words.
_MODES, _SECONDS, _NANOSECONDS, _TICK = 0, 9, 10, 11
_NOMINAL_TICK_US = 10_000
# A converter gives no answer for 10 s after a step.
_PHASE_DURATION_S = {"slews": 20, "undone steps": 5, "steps": 5}


def _adjust_clock(fields: dict[int, int]) -> None:
    timex = (ctypes.c_int64 * 26)(*(fields.get(index, 0) for index in range(26)))
    if ctypes.CDLL(None, use_errno=True).adjtimex(timex) < 0:
        raise OSError(ctypes.get_errno(), f"adjtimex: {os.strerror(ctypes.get_errno())}")


def _step_clock(step_ns: int) -> None:
    seconds, nanoseconds = divmod(step_ns, 10**9)
    _adjust_clock(
        {_MODES: _ADJ_SETOFFSET | _ADJ_NANO, _SECONDS: seconds, _NANOSECONDS: nanoseconds}
    )


def _set_slew(tick_change_us: int) -> None:
    """One microsecond of `tick_change_us` is 100 ppm. The kernel permits up to 10%."""
    _adjust_clock({_MODES: _ADJ_TICK, _TICK: _NOMINAL_TICK_US + tick_change_us})


def _restore_clock() -> None:
    _set_slew(0)
    _step_clock(read_true_ns() - time.time_ns())


def _disturb_clock(phase: str, generator: random.Random) -> None:
    sign = generator.choice([-1, 1])
    duration_s = generator.choice([0.0002, 0.001, 0.005])
    if phase == "slews":
        tick_change_us = sign * generator.choice([1, 5, 9, 100, 1000])
        for change_us in (tick_change_us, -tick_change_us):
            _set_slew(change_us)
            time.sleep(duration_s)
        return
    step_ns = sign * round(10 ** generator.uniform(4, 9.5))
    _step_clock(step_ns)
    time.sleep(duration_s if phase == "undone steps" else generator.uniform(0.1, 2))
    _restore_clock()
    time.sleep(duration_s)


def run_clock_faults(session: Session) -> None:
    """Runs until the session stops, and then sets the system clock to true time."""
    generator = session.make_random("system clock")
    try:
        while True:
            for phase, duration_s in _PHASE_DURATION_S.items():
                _restore_clock()
                session.recorder.add_fault(session.recorder.name, f"system clock {phase}")
                deadline = time.monotonic() + duration_s
                while time.monotonic() < deadline:
                    session.raise_if_stopped()
                    _disturb_clock(phase, generator)
    finally:
        _restore_clock()
