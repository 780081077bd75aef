# Torch wait with long timeout

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A communication call with a deliberate timeout of more than 4 minutes is `hung` before it expires.

**Cause.** Every PyTorch call has a timeout of 5 to 30 minutes as a guard against hangs, and the wait does not show its
purpose.

**Fix.** None. Counting these timeouts leaves every hang of PyTorch `undetermined`.

**Test.** `tests/cases/false_hung/torch_wait_with_long_timeout.sh`, an expected failure.
