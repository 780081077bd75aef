# Earlier appends corrupt later replacement

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** After `> GROUP`, a fragment of an earlier append followed the new content.

**Cause.** The staged append was committed after the `O_TRUNC` open.

**Fix.** Appends are written through, and staged ones precede such an open. See [staged writes](../staged-writes.md).

**Test.** `tests/cases/staged_writes/earlier_appends_corrupt_later_replacement.sh`.
