# `list-merged` released files whose slices were damaged (fixed for small slices)

**Found by:** the authors of 0.6.0, whose manual stated it as a limit.

**Symptom:** Both copies of a slice had a changed byte. `list-merged --delete` removed the stamp file, which was the only intact record.

**Cause:** It read only the last byte of each copy.

**Fix:** It verifies the checksum of each layer of up to 256 KiB, in the same request. That covers streams of about 200,000 events a second.

**Still open** for larger layers. Each host checks each slice, so verifying them would make 4,000 hosts each download the whole stream twice. A copy is verified when it is made and when it is revised,
so the damage must hit every copy afterwards. The same damage just after the deletion loses the same events, which only a scrub of the mergers' data could prevent.

**Test:** `test_file_is_kept_if_every_copy_of_its_slice_has_a_changed_byte`, whose large case is an expected failure.
