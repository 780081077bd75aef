# Summary includes masked values

**Found by** a tester (a model), as a lead from reading d55b0bcb.

**Symptom.** The summary of a NumPy masked array had its fill value, -999, as the minimum.

**Cause.** A subclass of `ndarray` was read as its buffer.

**Fix.** A summary reads the mask first, and skips those elements. `values/` shows them as `--`. If the mask has another memory order than the data, the statistics are `<unavailable>`.

**Test.** `tests/cases/process_values/summary_includes_masked_values.sh`.
