# Tail of zero lines prints one

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `tgfs tail -n 0` printed a last line that lacked its newline.

**Cause:** A snapshot started before that line, as a follower must.

**Fix:** It starts at the end.

**Test:** `tests/cases/log_following/tail_of_zero_lines_prints_one.sh`
