# Tail after directory replacement

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After the log's directory was replaced, `tail -f` printed nothing.

**Cause:** It resolved the name in the pinned directory.

**Fix:** Each poll resolves the path from the export's root.

**Test:** `tests/cases/log_following/tail_after_directory_replacement.sh`
