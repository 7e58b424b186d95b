# A NIC clock step that is undone within an exchange moves a timestamp (open)

This was on record. No host can observe it, because these two exchanges give the same inputs. In the first, the NIC's
clock is stepped back by 100 us after the daemon's first read, a reply arrives at 500 us, and the clock is stepped
forward again before the second read. In the second, the clock is left alone, and the reply arrives at 400 us and waits
100 us longer for its software timestamp. The kernel reports no adjustment of a NIC's clock.

The observable parts are covered: a timestamp outside the software timestamps or the two reads is dropped, as is an
exchange of over 100 ms. The error is therefore at most the latency that the hardware timestamp removes. More reads
would only shorten the window, and the only full fix is to leave `hardware_timestamps` unset, which is the default.

Expected failure: `NicClockMapTest.StepThatIsUndoneWithinAnExchange`.
