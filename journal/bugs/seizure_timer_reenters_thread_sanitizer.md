# Seizure timer reenters ThreadSanitizer

**Found by** a CI run, on 8aef084.

**Symptom.** Under ThreadSanitizer, the node server crashed in `__tsan::SlotLock`, in 2 of 14 runs of 25 s.

**Cause.** The handler of the seizure timer bypasses the sanitizer's delay of signals, but was instrumented. It could enter the
sanitizer's runtime while the interrupted code was in it. Other builds are not affected.

**Fix.** The handler is not instrumented. [The stall timer](stall_timer_reenters_thread_sanitizer.md) had the same fault.

**Test.** `test_promises_hold_under_faults[stop_states]` under ThreadSanitizer, which now keeps the daemons' logs.
