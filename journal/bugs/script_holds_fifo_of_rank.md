# Script holds fifo of rank

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank was `hung` while a command computed its input, whose FIFO the script also held.

**Cause.** Another child of a wrapper counted only if it shared a descriptor with the rank that the wrapper lacked.

**Fix.** It also counts if it has been runnable for most of its life, or holds the rank's redirected input.

**Test.** `tests/cases/false_hung/script_holds_fifo_of_rank.sh`.
