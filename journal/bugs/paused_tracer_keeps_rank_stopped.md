# Paused tracer keeps rank stopped

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A rank stayed in the state `t` after its call, because its tracer had got `SIGSTOP`.

**Cause.** Only a spare tracer was continued, at its next job.

**Fix.** The thread that waits for a tracer's exit continues it after each stop.

**Test.** `tests/cases/job_effects/paused_tracer_keeps_rank_stopped.sh`, and `test_blocked_completion_survives_fault` with `paused_tracer`.
