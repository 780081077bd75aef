# Tail after pipe reader exit

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** On an idle log, `tail -f` outlived its pipe's reader.

**Cause:** Only a write detected that.

**Fix:** It polls standard output while it waits.

**Test:** `tests/cases/log_following/tail_after_pipe_reader_exit.sh`
