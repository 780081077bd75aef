# Tail misses line removed between polls

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `tgfs tail -f` omits a line without a diagnostic.

**Cause.** At the next poll, the bytes before the cursor are unchanged.

**Fix.** None.

**Test.** `tests/cases/log_following/tail_misses_line_removed_between_polls.sh`, an expected failure.
