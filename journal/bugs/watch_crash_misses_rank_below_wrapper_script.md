# Watch crash misses rank below wrapper script

**Found by** the tester of breakpoints (a model), on d55b0bcb.

**Symptom.** `watch --crash` missed the crash of a program that its wrapper started late.

**Cause.** `events` was opened again only if the number of live ranks grew.

**Fix.** It is also opened again when a member's wrapper has started its program.

**Test.** `tests/cases/breakpoints/watch_crash_misses_rank_below_wrapper_script.sh`.
