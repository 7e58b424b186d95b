# The server

## Problem

The server must answer twice as many requests as `chronyd`, and lose none when 4,000 hosts poll at
once. All figures are from `ntp_load_generator` on loopback of a 32-core VM that other jobs were
using, with the variants run alternately.

## Roofline

At saturation, `perf` puts 97% of a thread's time in system calls: 81% in `sendmmsg` and 14% in
`recvmmsg`. On loopback the send includes delivery to the client, 35% of the total. Protocol code is
under 51 ns of the 9 us per request. A large gain per core would need XDP, which needs privileges
and has no software transmit timestamps, so it was not built. The gain comes from threads.

## Options

One thread, except in the last row. "Early" is the median time from a basic reply's transmit
timestamp to its arrival; half of it is offset error.

| Variant | Thousand replies/s, each run | Early (us) |
| --- | --- | --- |
| `chronyd` 4.3 | 92, 101, 106 | 3.2 |
| Receive 1, send 1 | 81, 93, 96 | 3.1 |
| Receive 64, send 1 (chosen) | 100, 110, 112 | 3.3 |
| Receive 64, send 4 | 117, 128, 130 | 11 |
| Receive 64, send 64 | 114, 117, 119 | 237 |
| Receive 64, send 4, four threads with `SO_REUSEPORT` | 428, 439, 464 | 11 |

The first version sent in batches of four, on the guess that system call entry was a large cost. It
gained 16% and made timestamps three times worse than `chronyd`'s, so replies now go one by one.

Setting the Don't Fragment bit unconditionally removes the kernel's choice of an IP identification,
5% of the profile. Four pairs of runs gave 105 and 111, 112 and 116, 95 and 93, 83 and 113 thousand
replies a second, without and with it.

With a third of the machine idle, the final server answered 4.8 times as many requests as `chronyd`,
and 1.4 times as many per core. With no idle core, two runs gave only 2.0 and 1.8 times (1.1 per
core), because its four threads got about 1.5 cores.

## Bursts

No server reads as fast as a fleet can send, so the socket queue decides the loss. `chronyd` has the
default queue and lost 82% of five bursts of 4,000. `SO_RCVBUF` alone is capped by
`net.core.rmem_max`, at about 500 requests with a limit of 212,992, and `SO_RCVBUFFORCE` needs
`CAP_NET_ADMIN`. The cap applies to each socket, so the server opens `SO_REUSEPORT` sockets until
they hold 32 MiB together. It then loses nothing, even with that limit and its threads blocked.

The first socket binds without `SO_REUSEPORT`. Otherwise a second server would start on the same
port and silently take half of the clients.

## The reference

An undisciplined clock that claims to be synchronized is a liar, and every server deployed with that
default would lie together. So the default follows the kernel's status, and `--local` is explicit.

The kernel's maximum error grows by 500 us a second, which would make client bounds useless between
updates. `--max-error` replaces it, but only up to a kernel value of 10 ms. Without that limit, a
server whose disciplining daemon had died would keep its claim for the nine hours that the kernel
takes to mark the clock unsynchronized.

## The extension field

With the field 0xF323 and key reloads, one thread answered a median of 155 thousand requests a second
(137 to 165), against 148 (106 to 165) for release 0.1.0 without the field, in six alternating runs.

Without I/O, as in the simulator, the first version of an exchange with the field took 66 ns. It returned
nested optional values from a function in another file. With an inline test for the two common packet
layouts it takes 37 to 42 ns, against 33 to 34 ns for an exchange of release 0.1.0, on a busy machine.
