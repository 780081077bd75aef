# Sendfile returns overwritten data

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A second `sendfile` returned overwritten bytes.

**Cause:** It trusts cached pages.

**Fix:** As for sendfile_misses_appended_data.

**Test:** `tests/cases/file_reads/sendfile_returns_overwritten_data.sh`
