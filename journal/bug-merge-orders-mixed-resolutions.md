# The merge trusted the order of packets with different timestamp resolutions

**Found by:** the model developer of the merge, with random pcapng files joined by `cat`, checked against the packets' true times.

**Symptom:** Two sections describe the same interface, one in microseconds and one in nanoseconds. A packet at 900 ns in the first
preceded one at 700 ns in the second, and both had `uncertain` 0. 4 of 300 random files had such a pair. Mixed byte orders, offsets and
link types were read correctly, every interval held, and a section that `curlewctl` wrote was refused.

**Cause:** Equal interface descriptions of different sections count as one interface, whose timestamps give its packets' order.
The comparison omitted the resolution.

**Fix:** The merge trusts the order only within `CapturedPacket::sequence_index`, which includes the resolution. None of the 300 files fails.

**Rejected:** Separate interfaces for each section or resolution. That would hide a clock step between two sections, and change the outputs.

**Cost:** Each resolution of an interface counts toward the limit of 4,096 interfaces.

**Test:** `test_order_of_sections_holds_only_within_one_resolution` in `test_concatenated_captures.py`.
