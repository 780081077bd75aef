# Values read ends pipe read with eagain

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `values/` made a blocked `read` of a pipe fail with `EAGAIN`.

**Cause.** The restart saw an `O_NONBLOCK` that had been set since. It could also have found another file at the descriptor.

**Fix.** The proof needs a blocking file, and a process that has never had another thread.

**Test.** `tests/cases/job_effects/values_read_ends_pipe_read_with_eagain.sh`, and `values_read_restarts_read_of_replaced_pipe.sh`.
