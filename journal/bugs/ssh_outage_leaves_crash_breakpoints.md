# Ssh outage leaves crash breakpoints

**Found by** the tester of clients (a model), on d55b0bcb.

**Symptom.** After a network outage had ended a remote `watch --crash`, a later abort was held.

**Cause.** The breakpoint had no lease, and `clear` was tried once.

**Fix.** `break` takes a lifetime, and `watch` renews one of 14 s.

**Test.** `tests/cases/breakpoints/ssh_outage_leaves_crash_breakpoints.sh`.
