# Design review

## Problem

The directories were written in parallel. A search for repeated lines found only declarations and
boilerplate, but reading them side by side showed one idea written several ways, and includes that
pointed upward.

## Changes

| Finding | Change |
| --- | --- |
| `platform` included `host` for the `FileSystem` interface, and `ntp` to match replies | The interface is in `common`; the client's socket is in `transport` |
| `Task`, `Fleet` and `PublishedPage` each named two types | Renamed |
| The status decoder had its own upper limit for `ServiceLimit`, and rejected `leap_second` | It uses `kServiceLimitCount` |
| Both runners derived a host's state from its faults | `sim::HostCondition` |
| Two counting sorts, six JSON serializers, four integer parsers, five sign checks | One of each in `common` |
| Two directory syncs, and length prefixes written field by field | `platform/file_descriptor.h`, `common/byte_stream.h` |
| Four scripts formatted a benchmark's target | `benchmarks/targets.py` |
| Five functions and the Asio package had no user in the product | Removed |

The old include check passed on all of this, because it rejected only cycles. It now reads the order
from the table in `docs/reference/architecture.md`, and also compares the type names in headers.

## Cost on the hot paths

`HostCondition` and the counting sort were measured together, in three alternating runs on a heavily
loaded machine. The figures are user CPU seconds.

| Workload | Before | After |
| --- | --- | --- |
| `storm`, 200 hosts, 4 threads | 25.6, 23.8, 26.7 | 25.7, 23.0, 27.0 |
| Merge of 10 million binary stamps from 1,000 files | 1.10, 1.03, 1.25 | 1.09, 1.19, 1.24 |

The merged output, the scores of `storm`, `restart` and `holdover` with 48 hosts, and the summary of
300 swarm scenarios were identical before and after.

## Similar code that stays separate

- `libcurlew` maps and writes files itself, because it may use only the standard library.
- The scorer states the 1 ms and 50 us limits itself, so the product cannot change its own verdict.
- The reference estimators share no interval or filter code with the estimator that they are
  compared with.
- The status file, the result batches and the point estimator each list their fields once for an
  encoder and a decoder. Their encodings differ (fixed width, varints, clamped floats), so a common
  visitor would share only the dispatch.
- `Worker` refuses a task when its queue is full, `BatchSender` retries without limit, and the live
  bench's threads run steps by due time. One queue would need all three policies.
- The tests of the bound, the point estimator, the reference estimators and the host each script a
  small network. A common one would change the random draws under their thresholds.
