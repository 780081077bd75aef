# Shell read loses report lines

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It got only the first.

**Cause:** Reports ignored the shell's backward seek.

**Fix:** On the mount, an offset inside the previous read rewinds the report.

**Test:** `tests/cases/file_writes/shell_read_loses_report_lines.sh`
