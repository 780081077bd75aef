# A diagnostic aborted the command

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** SIGABRT if standard error was closed or full.

**Cause:** `fmt::print` throws. A closed stream's number also went to the session's socket.

**Fix:** Diagnostics use `std::cerr`, and `main` fills a closed stream's number with a descriptor on which all I/O fails.

**Test:** `tests/cases/crashes/abort_on_unwritable_stderr.sh`.
