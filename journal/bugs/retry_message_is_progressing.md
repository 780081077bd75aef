# Retry message is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A retry loop that formatted its count into a variable was `progressing`.

**Cause.** Each new string was a new value.

**Fix.** The numbers within a string are compared by themselves, and one that an integer variable has is that counter.
See [the design](../ambiguous-evidence.md).

**Test.** `tests/cases/verdict_evidence/retry_message_is_progressing.sh`.
