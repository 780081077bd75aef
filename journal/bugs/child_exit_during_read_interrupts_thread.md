# Child exit during read interrupts thread

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A child's exit during a stop shortened or interrupted a system call of any thread.

**Cause.** Linux queues an ignored signal for a traced thread, and wakes another one.

**Fix.** No thread is stopped while children keep exiting and a call could be ended (`ChildExitHistory`), and no sleeping main thread while a signal is set to `SIG_IGN`. A call counts for 2 s after it was seen, because /proc shows none while its thread is runnable. A first fix traced all descendants to defer their SIGCHLD. It was undone: see `read_drops_set_user_id_of_child.md`. Cost: such a process's running thread can fail with `ETIMEDOUT`. The exit of an old child can still hit a stop.

**Test.** `tests/cases/read_effects/child_exit_during_read_interrupts_thread.sh`, `tests/cases/read_effects/diagnosis_shortens_write_of_python_thread.sh`, `tests/cases/read_effects/child_exit_shortens_write_of_single_thread.sh`, `tests/unit/provider/process/disturbance_test.cpp`.
