# Stall timer reenters thread sanitizer

**Found by** concurrent runs of `scripts/check-history run stop_states` under ThreadSanitizer, on 8aef084.

**Symptom.** In 18 of 66 runs, ranks stayed stopped without a write, and their reads failed with `ETIMEDOUT`
([output](../failures/stop-states-concurrent-runs.txt)). With the release build, 0 of 42 shorter runs failed.

**Cause.** The handler of the tracer's stall timer, which expires in a round of 200 ms, was instrumented but bypassed the
sanitizer's delay of signals. If it interrupted the sanitizer's runtime, it waited in `__tsan::SlotLock` for its own thread, and
the tracer never detached. 33 further runs on 5 cores did not show it (14 of them were cut off by the script's timeout). With the
first expiry moved below 1 ms, 4 of 4 runs had the same symptom, and gdb showed that deadlock. Other builds are not affected.

**Fix.** The handler is installed with `sigaction`, so the sanitizer delays it. With the early expiry, 0 of 6 runs then failed.
Leaving it uninstrumented would need uninstrumented copies of all that `force_detach` calls.

**Test.** `TracerTest.StallTimerDoesNotBlockTheTracer` under ThreadSanitizer: 5 of 5 runs hang without the fix.
