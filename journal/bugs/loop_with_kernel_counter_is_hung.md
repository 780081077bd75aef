# Loop with kernel counter is hung

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A loop that takes tickets from a System V semaphore was `hung`.

**Cause.** Its only state is in the kernel.

**Fix.** A loop that can reach a call of a System V semaphore or of a message queue has no proof, as with `splice`. Cost:
an endless poll of these has the same evidence, and is now `undetermined`. Other state outside the process, such as the
entries of a directory, is still not observed: that would need a trace of the loop's system calls.

**Test.** `tests/cases/false_hung/loop_with_kernel_counter_is_hung.sh`.
