# Barrier counter equals thread id

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A rank "waited for its own end" while another computed.

**Cause.** Any shared futex whose value was a thread ID counted as `pthread_join`.

**Fix.** The futex must be in that thread's descriptor.

**Test.** `tests/cases/false_hung/barrier_counter_equals_thread_id.sh`.
