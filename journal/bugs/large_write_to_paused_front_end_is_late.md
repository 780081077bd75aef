# Large write to paused front end is late

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** The call fails 2 s after its timeout.

**Cause.** The request exceeds the socket's buffer, so the library [cannot cancel it](library_with_paused_front_end.md).

**Fix.** None.

**Test.** `tests/cases/deadlines/large_write_to_paused_front_end_is_late.sh`, an expected failure.
