# Wrapper with childless peers

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `stop` stopped the wrappers.

**Cause:** Any childless peer counted as evidence that the program does the work.

**Fix:** A childless peer counts only after 2 s of CPU time. Until then, a rank without a communication library that
waits for a subcommand is ambiguous.

**Test:** `tests/cases/selection/wrapper_with_childless_peers.sh`
