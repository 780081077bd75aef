# Store polling is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** PyTorch ranks that polled a store for a blocked rank were sometimes `progressing`.

**Cause.** A sample in the store's call and one in the sleep counted as a completed wait.

**Fix.** A call of a store or a window's lock needs no action of another rank, so repeating it is a poll.

**Test.** `tests/cases/verdict_evidence/store_polling_is_progressing.sh`.
