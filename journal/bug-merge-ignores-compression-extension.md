# `merge -o x.npy.gz` wrote plain CSV

**Found by:** the model tester of the clients, as a lead.

**Symptom:** The output was neither compressed nor npy, and the exit code was 0.

**Cause:** Every unknown extension selected CSV.

**Fix:** Without `--format`, an output file with a compression program's extension is refused.

**Cost:** None.

**Test:** `test_refuses_an_output_name_that_implies_compression` in `test_merge.py`.
