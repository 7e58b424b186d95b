# Several caches got an honest index rejected

**Found by:** the second author of [the rollback's detection](stream-rollback.md).

**Symptom:** After a merger had read the listing 20, two caches served 10 and 11. All mergers rejected the host until it had a new index.

**Cause:** A host that is restored with its memory can continue its run, and then also advances below an observed listing.

**Fix:** A listing has a random nonce for each of the last 128, and an observation keeps its listing's. Older listings only fail, until one that is new enough proves or disproves its descent.
The index is still rejected at once for an older listing with a later watermark, and if the nonce is out of reach. The nonces also reveal a restored host that catches up between two reads.

**Cost:** 256 bytes in each listing. One restored host in 16,383 draws the same nonce.

**Tests:** `OlderListingTest`.
