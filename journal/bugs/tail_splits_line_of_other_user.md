# Tail splits line of other user

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `tgfs tail -f` prints one line as two.

**Cause.** An unfinished line waits only for a writer that the node server finds in `/proc`.

**Fix.** None.

**Test.** `tests/cases/log_following/tail_splits_line_of_other_user.sh`, an expected failure.
