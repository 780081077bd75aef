# Worker thread beside blocking receive

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The job was `hung` while its worker threads completed commands.

**Cause.** Beside a main thread that waits for ranks or I/O, only busy or advancing threads counted.

**Fix.** Every thread of the program and every child needs its own proof. Only a loop with one counter outside its
frames is still taken for a heartbeat, and not beside a point-to-point call. Cost: a hang beside a thread that logs,
reads a clock or runs commands is `undetermined`.

**Test.** `tests/cases/false_hung/worker_thread_beside_blocking_receive.sh`.
