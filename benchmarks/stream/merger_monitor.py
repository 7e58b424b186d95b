"""Samples a running merger's metrics, and reports where its time went."""

import http.client
import re
import threading
import time
from typing import NamedTuple

from programs import read_cpu_seconds

SAMPLE_INTERVAL_SECONDS = 0.05
METRIC_PATTERN = re.compile(r'^curlew_stream_(\w+)(?:\{(?:phase|state)="(\w+)"\})? (\S+)$', re.M)


class Sample(NamedTuple):
    unix_seconds: float
    cpu_seconds: float
    values: dict[str, float]  # By the metric's name, followed by its phase or state.

    def count_merged_slices(self) -> float:
        return sum(value for name, value in self.values.items() if name.startswith("slices_total"))


class MergerMonitor:
    """Samples until the process has been reaped."""

    def __init__(self, process_id: int, port: int) -> None:
        self.samples: list[Sample] = []
        threading.Thread(target=self._take_samples, args=(process_id, port), daemon=True).start()

    def _take_samples(self, process_id: int, port: int) -> None:
        while True:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
            try:
                cpu_seconds = read_cpu_seconds(process_id)
                connection.request("GET", "/metrics")
                text = connection.getresponse().read().decode()
            except ProcessLookupError:
                return
            except (OSError, http.client.HTTPException):
                pass  # The merger is starting or has exited.
            else:
                values = {
                    f"{name} {label}".strip(): float(value)
                    for name, label, value in METRIC_PATTERN.findall(text)
                }
                self.samples.append(Sample(time.time(), cpu_seconds, values))
            connection.close()
            time.sleep(SAMPLE_INTERVAL_SECONDS)

    def find_start(self, unix_seconds: float) -> Sample:
        """Returns the last sample before `unix_seconds`, or the first one."""
        earlier = [sample for sample in self.samples if sample.unix_seconds <= unix_seconds]
        return earlier[-1] if earlier else self.samples[0]

    def find_last_change(self, *prefixes: str) -> Sample:
        """Returns the first sample in which the metrics with `prefixes` have their final values."""
        final = {item for item in self.samples[-1].values.items() if item[0].startswith(prefixes)}
        return next(sample for sample in self.samples if final <= sample.values.items())

    def summarize_run(self, start_seconds: float) -> dict[str, float]:
        """Times are in seconds after `start_seconds`. Phases are summed over concurrent jobs."""
        last = self.samples[-1]
        summary = {
            "ready_s": self.samples[0].unix_seconds - start_seconds,
            "merged_s": self.find_last_change("slices_total").unix_seconds - start_seconds,
            "copied_s": self.find_last_change("copies_total").unix_seconds - start_seconds,
            "start_cpu_s": self.find_start(start_seconds).cpu_seconds,
            "slices": last.count_merged_slices(),
            "sealed": last.values["slices_total sealed"],
            "revisions": last.values["revisions_total"],
            "copies": last.values["copies_total"],
        }
        for name, value in last.values.items():
            if name.startswith("phase_seconds_total"):
                summary[f"{name.split()[1]}_phase_s"] = value
        return {name: round(value, 2) for name, value in summary.items()}
