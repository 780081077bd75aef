# Samples under count system calls

**Found by** a developer (a model), as a known bug of fefe657.

**Symptom.** A rank that spends most of its time in system calls that don't sleep shows them in few of its stacks.

**Cause.** The timer fires only in user mode.

**Fix in 0.4.0.** None is possible without privileges. At `kernel.perf_event_paranoid` 2, Linux refuses an event that samples the kernel, and an
interrupt could shorten the call.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/samples_under_count_system_calls.sh`.
