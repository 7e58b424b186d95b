# Relays and PTP sources in the simulator

## Problem

The simulator ran hosts in parallel because they share nothing but the servers' queues. A relay is a host whose state other hosts read, and
a PTP server sends messages that no request causes. [Relays](relays.md) and [PTP sources](ptp-sources.md) have the product's side.

## Invariant

A relay's replies are a function of the scenario alone: not of the threads, the range of simulated hosts or their number.
`tests/simulate/relay_test.cpp` checks each of these.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a relay's machine is | A host of a derived scenario, `make_relay_fleet`. No model of a host changed, and the live bench uses the same function. | Further host indexes make the relays' random streams depend on `--hosts`, and every array of the score would have to skip them. A server with a modelled root distance runs none of the product. |
| Order | The relays stay two minutes, the longest life of a packet, ahead of the hosts | Running them to the end first keeps about 6 MB for each relay and eight hours. |
| The relay's counter in a host's thread | A constant read of the oscillator's computed history | A copy of the oscillator for each path repeats its work for every host. |
| Who polls a source | `polled_by` and `relay_clients` | `polled_by` alone was the first version. It could not give one site relays and another direct polls of the same server. |
| When a relay counts as a liar | From the scenario: it lies, more than f of its votes lie, or its machine leaves the fault model | Counting it whenever its reply is wrong would excuse a bug of the relay. |
| PTP messages | An event queue in each host, with the mocks of `bench/ptp_mock` | The planned server queues assume one reply for each request. |
| An unlocked source | Accurate for 5 s after it says so | A client learns of the change only from the next Announce message. A source that is wrong sooner is a liar, which `server_error` describes. |

The new swarm scenarios are behind `--relays` and `--ptp`. Without them, 60 scenarios gave the same summary as before, byte for byte.

## Results

The first run of `relays-realistic` missed both targets, with 98.9% of the bounds within 100 us and 52% within 50 us once the local path
was declared. The relays' mean root distance was 31.8 us. The first guess, that it was the distance from the estimate in place of half the
width, explains 2.4 us. Without the servers' growing dispersion the median falls by 7.5 us, and without multipath by 2 us, but an operator controls
neither. Polling eight times a second gains 9 us, and is now a relay's default.

| `relays-realistic --hosts 30 --seed 4307` | Median bound | Within 100 us | Within 50 us |
| --- | --- | --- | --- |
| As it is | 60 us | 99.86% | 4.3% |
| `--declare 0.94` | 39 us | 100.00% | 95.8% |

In a three-minute copy, each server got the same number of requests with 6 and with 400 hosts.

`twelve-sites --hosts 40 --seed 4306` held every promise and answered 97.7% of the probes. At that size, three small sites have no host.

No answer was wrong in about 10,000 scenarios of `swarm --relays --hosts 2 --seed 4303`, nor in about 1,900 with `--ptp`. The bound changed during
those runs; the last 3,000 with relays had the redesigned shift margins. The runs found three other faults:

| Scenario | Finding |
| --- | --- |
| `--relays`, seed 4303, index 517 | A bound wider than with the liar silent, before that redesign. Multipath put a margin on an honest NTP server. |
| `--relays`, seed 4303, one from 8000 to 8499 | Stopped after several minutes. Stack samples were in the copy of the log by `BoundWindow::move_window`, which each update retries while the moved window has no interval. |
| `--ptp`, seed 4308, index 819 | Stopped after several minutes. With f sources 37 s wrong, the check of the time scale retracts exchanges again and again, and each retraction replays the window. |
