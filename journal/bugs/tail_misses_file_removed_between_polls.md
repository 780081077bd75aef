# Tail misses file removed between polls

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `tgfs tail -f` omits the lines of a file without a diagnostic.

**Cause.** A node server looks up the path only at a poll, when nothing is left of that file.

**Fix.** None.

**Test.** `tests/cases/log_following/tail_misses_file_removed_between_polls.sh`, an expected failure.
