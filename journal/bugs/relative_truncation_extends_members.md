# Relative truncation extends members

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `truncate -s -1 GROUP` pads the shorter members with NUL bytes.

**Cause.** `fstat` gives the largest size, and `ftruncate` sets one size for all members.

**Fix.** `ftruncate` after an `fstat` of unequal members fails with `ESPIPE` if the descriptor was opened with
`O_WRONLY | O_NONBLOCK` and has not written. GNU `truncate` opens that way, and calls `fstat` only for a relative size or
`--io-blocks`. A refusal for every descriptor would break Python's `truncate(N)` with an absolute size, which follows the
`fstat` of its `open`. So another program that derives a size from `fstat` still sets it for all members.

**Test.** `tests/cases/file_writes/relative_truncation_extends_members.sh`.
