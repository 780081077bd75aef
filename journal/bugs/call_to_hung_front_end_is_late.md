# Call to hung front end is late

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The call fails 2 s after its timeout.

**Cause.** The library [skips its margin](library_with_paused_front_end.md) only if `/proc` shows the front end stopped.

**Fix.** None.

**Test.** `tests/cases/deadlines/call_to_hung_front_end_is_late.sh`, an expected failure.
