# A number in a file's name was taken for a rotation number

**Found by:** a model tester of 0.6.0.

**Symptom:** `orders.10000001.stamps` and `orders.10000002.stamps` had one source in the stream, and two in `merge`.

**Cause:** The stream parsed the name without the header.

**Fix:** Both use `get_source_path`.
See [the host's completeness](host-completeness.md).

**Test:** `OnlyTheNumberInTheHeaderIsRemovedFromASourceName`.
