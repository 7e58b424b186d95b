# Many stamp files stalled a publisher's watermark

**Found by:** a model tester of 0.6.0.

**Symptom:** With 150,000 kept files, the publisher took a whole core, and slices were sealed without its host. 10,000 finished writers took 0.3 cores.

**Cause:** Each change of the directory listed all names again, and each update visited every file and sorted every writer.

**Fix:** The publisher visits only open and changed files. See [the publisher's cost](publisher-cost.md).

**Test:** `ReadsNoFinishedFileAndListsNoNames`.
