# Thread pool of subprocesses

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The job was `hung` while a command completed every 50 ms.

**Cause.** A thread with only frames of the standard library was dropped, and exited children left no evidence.

**Fix.** A Python thread that has run is kept. A thread or child that starts or exits is `unobserved_work`, which
excludes `hung`. The CPU clock of the process and the page faults of its reaped children show those that no sample saw.

**Test.** `tests/cases/false_hung/thread_pool_of_subprocesses.sh`.
