# Seizure timer reenters ThreadSanitizer

**Found by** a CI run, on 8aef084.

**Symptom.** Under ThreadSanitizer, the node server crashed in `__tsan::SlotLock`, in 2 of 14 runs of 25 s.

**Cause.** The handler of the seizure timer bypasses the sanitizer's delay of signals, but was instrumented. It could enter the
sanitizer's runtime while the interrupted code was in it. Other builds are not affected.

**Fix.** The handler is not instrumented. That of the stall timer still is, but it fires only in a round that lasts 200 ms.

**Test.** `test_promises_hold_under_faults[stop_states]` under ThreadSanitizer, which now keeps the daemons' logs.

**A lead.** 8 of 10 concurrent runs in separate PID namespaces with equal PIDs, one `/tmp` and one network namespace left ranks
stopped without a write. With distinct PIDs, none did. The holds of a stop are probably named without the PID namespace.
