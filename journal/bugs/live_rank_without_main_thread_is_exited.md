# Live rank without main thread is exited

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A rank whose main thread had exited, and whose workers replace each other, was sometimes `zombie`, and `stop` failed with `ESRCH`.

**Cause.** Every listed thread had exited before its state was read.

**Fix.** The process has exited only if the kernel's thread count agrees.

**Test.** `tests/cases/leases/live_rank_without_main_thread_is_exited.sh`.
