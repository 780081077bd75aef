# Temporary file after crash

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Without `O_TMPFILE`, a crashed node server's `.tgfs-*` file stayed.

**Cause:** Only that process knew the name.

**Fix:** A locked record in the host's /tmp. A node server removes the files of unlocked records when it starts, and
each daemon when it exits. Scanning the directory instead would cost a shared file system one listing for each node.

**Test:** `tests/cases/file_writes/temporary_file_after_crash.sh`
