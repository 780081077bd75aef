# Relative truncation extends members

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `truncate -s -1 GROUP` pads the shorter members with NUL bytes.

**Cause.** `fstat` gives the largest size, and `ftruncate` sets one size for all members.

**Fix.** None. Python's `truncate(N)` with an absolute size sends the same requests, and a refusal would break it.

**Test.** `tests/cases/file_writes/relative_truncation_extends_members.sh`, an expected failure.
