# Keeping the bench out of the product

## Problem

The packaged `curlew-server` could lie on request, `curlewd` could inject disk faults, and `libcurlew`
could read a simulated counter. The live bench needs all three, and must still run the product's code.

## Options

| Option | Assessment |
| --- | --- |
| A compile-time switch | Not built. Every library would be compiled twice, and the bench would test other objects than those shipped. |
| `LD_PRELOAD` for everything | Not built. It cannot give a packet its modelled timestamp without parsing NTP, and would have to be installed. |
| Interfaces in the libraries, and programs of the bench's own | Chosen for `live`: `DaemonPlatform`, `RequestHandler`, and an opener for the external counter that the shared library does not export. |
| `LD_PRELOAD` for the clocks only | Chosen for the promise check and the kernel-network benchmark, which must run the shipped programs and chronyd. |

## Agreement with `simulate` under faster polls

Shares are of probes with a bound of at most 50 us, on `storm-short` with `--declare 0.94`. At fixed
polls and 60 hosts, `live` gave 71.5% and `simulate` 71.6%. Faster polls made the hosts' behaviour depend
on details that had not mattered before.

| Finding | Change | Effect by itself |
| --- | --- | --- |
| A host polls a slow server no faster, and a live server reported its real residence time. | It reports the modelled `service_time`. | Not measured |
| `simulate` queued all planned extra polls in a lockstep burst, also those that the host suppresses. | None is planned behind an outstanding request. | 40 s with 20 s of lockstep, 4,000 hosts: swell 1,124x to 474x, share 89.1% to 91.9% |
| The hand-over is a restart. Six seconds later the median bound was 23 us, against 16 us. | Daemons run for up to 60 s before the first probe. | Within 1 us about 12 s after the start. A restart of all hosts in `simulate`, a minute before scoring, moved the share by 0.8 points, so this was not the main cause. |
| With those three, 4,000 hosts gave 63.5% live and 70.6% simulated, with swells of 5,202x and 1,344x. Each fast path put two requests in every burst, and `simulate` predicts such feedback only approximately. | The host sends no extra request while its requests are held. | `simulate`: swell 1,481x to 32x, share 70.5% to 87.7%; p99.9 error 6 to 16 us |

[separate-machines.md](separate-machines.md) has the final runs.
