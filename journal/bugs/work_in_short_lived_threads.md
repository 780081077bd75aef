# Work in short lived threads

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch` reported the healthy job.

**Cause.** Only threads that were alive in a sample counted.

**Fix.** A thread or child that starts or exits is `unobserved_work`, which excludes `hung`. The CPU clock of the
process and the page faults of its reaped children show those that no sample saw.

**Test.** `tests/cases/false_hung/work_in_short_lived_threads.sh`.
