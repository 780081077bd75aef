# Expired hold gives false events

**Found by** CI, on a2555a5f.

**Symptom.** After the expiry of a hold, `events` had `stopped` and `continued`, or a second `breakpoint`, in 13 of 50
runs under load.

**Cause.** The node server resumes the process at the expiry, and the holder removes the breakpoint up to 50 ms later. A
loop hits it again meanwhile. The monitor published that brief stop, and the holder could hold the hit.

**Fix.** A hit after the expiry holds nothing, and the holder reports each hit that it cancels. The test then passed 60
of 60 runs.

**Test.** `test_expired_hold_clears_its_breakpoint` in `tests/e2e/events/test_breakpoints.py`.
