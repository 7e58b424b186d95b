# A NIC clock step that is undone within an exchange moves a timestamp

**Status:** closed by default, and a tested limit of a false `trust_nic_clock`.

This was on record. No host can observe it, because these two exchanges give the same inputs. In the first, the NIC's
clock is stepped back by 100 us after the daemon's first read, a reply arrives at 500 us, and the clock is stepped
forward again before the second read. In the second, the clock is left alone, and the reply arrives at 400 us and waits
100 us longer for its software timestamp. The kernel reports no adjustment of a NIC's clock.

The observable parts are covered. A timestamp outside the software timestamps or the two reads is dropped, as is an
exchange of over 100 ms. The second exchange above has an unusual latency, so a hardware timestamp now removes at most the
median latency of the last 15 exchanges (`HostLatencyLimit`). With a steady latency, the step then has no effect. The cost is that the slower
half of the exchanges keep their excess latency, and that the first exchange gains nothing.

What remains is a step in an exchange whose true latency is below that median, and the error is at most the difference. A limit at the lowest
latency would only shrink that, and would lose most of the gain under interrupt coalescing. Distrusting a clock after a visible step does not
help, because the next read is too late to show a small one.

## A private virtual clock

`virtual_clock` binds the sockets to a PTP virtual clock (`SOF_TIMESTAMPING_BIND_PHC`) and reads that clock, which no adjustment of another
program reaches. `test_virtual_clock_keeps_undone_steps_out_of_the_answers` steps the mock's physical clock around every arrival.

The plan was for `enable-nic` to create that clock by default. The kernel's source rules that out:

- Once a virtual clock exists, `ptp_clock_freerun` makes adjustments of the physical clock fail with `EBUSY`, unless the driver has a second, free-running counter.
  Creating one would stop a running ptp4l, which the manual permits on the same NIC.
- `sock_timestamping_bind_phc` needs a socket that is bound to one device, and one clock. That excludes bonds, and hosts that reach their servers through several interfaces.

So the operator creates and names the clock.

## The default

No filter makes a shared clock safe. A step around every arrival gives the inputs of a host with that much more latency, so neither a median, a minimum nor a vote
among exchanges separates the two. The daemon therefore uses a NIC's own clock only with `trust_nic_clock = true`, as it uses transmit timestamps only with `single_link`.
Without either key it uses software timestamps, and `status`, `check-nic` and `survey` name both keys. The cost is an upgrade step, until which the host's latency is back in the bound.

| Option | Why not |
| --- | --- |
| Trust a clock that no process has open for writing | inotify misses earlier opens, a search of `/proc` needs root, and ptp4l always has it open. |
| Trust a clock whose frequency has never been adjusted | `phc_ctl adj` steps without that. |
| Refuse to start without either key | An upgrade would end all answers to prevent a miss of microseconds. |

A review also found that `virtual_clock` accepted a bond with several members. The kernel would convert the other members' timestamps through the first one's clock, so that is now an error.

Tests: `test_default_keeps_undone_steps_out_of_the_answers` and `HostLatencyLimitTest`. The limit is `UndoneStepMovesOnlyItsOwnTimestampAndByAtMostItsSize`.
