# Read during hit gives false continued

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `events` had `continued` and `stopped` within a hold.

**Cause.** The process seemed to run while a read's tracer held the signal of the hit.

**Fix.** The hold lasts for `events` while its marker is pending.

**Test.** `tests/cases/breakpoints/read_during_hit_gives_false_continued.sh`.

**Open.** The case has since failed in one of three runs, so it is an expected failure again.
