# Read during hit gives false continued

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `events` had `continued` and `stopped` within a hold.

**Cause.** The process seemed to run while a read's tracer held the signal of the hit. Before the hit's report, the
monitor then published the stop as another program's.

**Fix.** The hold lasts for `events` while its marker is pending. That alone left the case failing in one of three runs.
A stop is now published only after the holder has confirmed that it is no hit.

**Test.** `tests/cases/breakpoints/read_during_hit_gives_false_continued.sh`.
