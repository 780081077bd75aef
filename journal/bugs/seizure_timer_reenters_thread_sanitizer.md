# Seizure timer reenters ThreadSanitizer

**Found by** a CI run, on 8aef084.

**Symptom.** Under ThreadSanitizer, the node server crashed in `__tsan::SlotLock`, in 2 of 14 runs of 25 s.

**Cause.** The handler of the seizure timer bypasses the sanitizer's delay of signals, but was instrumented. It could enter the
sanitizer's runtime while the interrupted code was in it. Other builds are not affected.

**Fix.** The handler is not instrumented. That of the stall timer still is, but it fires only in a round that lasts 200 ms.

**Test.** `test_promises_hold_under_faults[stop_states]` under ThreadSanitizer, which now keeps the daemons' logs.

**An open lead.** In five batches of 10 to 14 concurrent runs under ThreadSanitizer, each in its own PID namespace, 8, 0, 0, 5 and 5 runs
had ranks that were stopped without a write from the start ([output](../failures/stop-states-concurrent-runs.txt)). The first two batches
preceded this fix. Equal PIDs are not the cause. With the release build, 0 of 42 shorter runs failed.
