# Worker state on stack of idle thread

**Found by** the developer (a model), on 6ca3076.

**Symptom.** A job was `hung` while a worker thread computed in a variable on the stack of the waiting main thread.

**Cause.** The comparison of memory left out every sampled stack, and a thread that has not run is idle whatever its
frames hold.

**Fix.** If the frames of a thread change although it has not run, its stack is compared like all other memory.

**Test.** `tests/cases/false_hung/worker_state_on_stack_of_idle_thread.sh`.
