# Tail misses first file rotated during restart

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** A log that appeared and was rotated while its node server was down lost lines without a diagnostic.

**Cause:** The search for unseen rotated files needed a previous file.

**Fix:** Without one, it compares with the time of the open. After a restart that time is unknown, so each rotated
file with content gives the diagnostic.

**Test:** `tests/cases/log_following/tail_misses_first_file_rotated_during_restart.sh`
