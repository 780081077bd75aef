# Retry with jitter is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A retry loop with a random delay was `progressing`.

**Cause.** The delay was a new value in each sample.

**Fix.** A word that changes as the duration of the sleep does is no result. See [the design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/retry_with_jitter_is_progressing.sh`.
