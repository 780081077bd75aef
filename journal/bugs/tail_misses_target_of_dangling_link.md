# Tail misses target of dangling link

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `tgfs tail -f` never followed a link into a directory that appeared later.

**Cause:** The lookup failed, so the node was no member.

**Fix:** In `follow/`, such a link counts as a file that has yet to appear.

**Test:** `tests/cases/log_following/tail_misses_target_of_dangling_link.sh`
