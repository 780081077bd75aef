# Watch misses failure below wrapper script

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** A program that its wrapper started after 3 s crashed unseen.

**Cause.** `events` was opened again only if the number of live ranks grew.

**Fix.** It is also opened again when a member's wrapper has started its program.

**Test.** `tests/cases/first_failure/watch_misses_failure_below_wrapper_script.sh`.
