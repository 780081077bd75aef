# Ignored signal during read interrupts thread

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** Reads of `variables` gave another thread `EINTR` in a rank that ignores 1,000 signals a second.

**Cause.** Each read traced the main thread, so Linux queued the signal.

**Fix.** As for [a handled signal](variables_read_diverts_handled_signal.md), with the same limit.

**Test.** `tests/cases/job_effects/ignored_signal_during_read_interrupts_thread.sh`.
