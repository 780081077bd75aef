# Write lost with front end reverts later copy

**Found by** a tester of the fixes (a model), after d363fa96.

**Symptom.** A write of the mount failed with its front end. A paused node then applied it over a later write in a shared directory.

**Cause.** It returned before its expiry, which the successor did not know.

**Fix.** The client fails such a write only at its expiry.

**Test.** `tests/cases/late_writes/write_lost_with_front_end_reverts_later_copy.sh`.
