# `merge` missed a lost file of some `tcpdump -C` series (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** no warning for a missing middle file, in a series such as `eth0`, `eth01`, `eth03`, or `feed00`, `feed01`, `feed03`.
- **Cause.** `parse_capture_name` took all trailing digits for the number. Without a capture extension, it also required an unnumbered first file, plain or `.gz`.
- **Fix.** It tries each split of the digits, and takes the first whose series has its first file beside the input, unnumbered or padded, in any compression.
- **Limit.** Without that file or an extension, `host01` and `host03` are as likely two hosts' captures.
- **Test.** `test_missing_file_of_a_tcpdump_series_is_reported`.
