# Samples undercount system calls

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A rank that is mostly in system calls that do not sleep shows them in few of its stacks.

**Cause.** The timer fires only in user mode.

**Fix in 0.4.0.** None. A stop inside a call could shorten it, and a read must not change the job.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/values/samples_undercount_system_calls.sh`.
