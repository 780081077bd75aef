# Search with nan sentinel

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A finite search that only counts was `stalled`.

**Cause.** A busy loop with one counter was always a stall.

**Fix.** It is `undetermined` unless another rank waits. See [the design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/search_with_nan_sentinel.sh`.
