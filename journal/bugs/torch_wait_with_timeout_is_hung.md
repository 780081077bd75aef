# Torch wait with timeout is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `store.wait` with a timeout of 8 s was `hung` after 3 s.

**Cause.** The timeout of a wait inside a communication call was dropped.

**Fix.** A timeout of up to 4 minutes is a pending timer. PyTorch's defaults start at 5 minutes, and are guards against
a hang.

**Test.** `tests/cases/false_hung/torch_wait_with_timeout_is_hung.sh`.
