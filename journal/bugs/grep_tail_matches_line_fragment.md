# Grep tail matches line fragment

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `grep --tail` searched the end of a line as a whole line.

**Cause:** The range started at any byte.

**Fix:** With a pattern, it starts at the start of that line. Dropping the fragment would miss matches within the range.

**Test:** `tests/cases/file_reads/grep_tail_matches_line_fragment.sh`
