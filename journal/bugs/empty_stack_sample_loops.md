# An empty stack sample loops

**Found by** `test_callers`, which failed once under load, on 212f4d3.

**Symptom.** A read of a short stack failed with `ENOMEM`: one call needed over 129.8 MiB.

**Cause.** A sample has no bytes if the stack pointer is in an untouched page. Its empty range kept the first miss from being
stored, so `add_range` read the same bytes until the budget was exhausted. The cause comes from reading the code; the unit test
shows the loop.

**Fix.** An empty sample stores no range.

**Test.** `StackCopyTest.MissAfterEmptySampleIsServed`, which does not end without the fix.
