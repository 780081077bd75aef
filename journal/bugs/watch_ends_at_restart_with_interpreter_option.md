# Watch ends at restart with interpreter option

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `python -W ignore -m torch.distributed.run`, `tgfs watch` exited with status 0 at a restart.

**Cause.** The launcher's pattern allowed no option with a separate value.

**Fix.** It allows all such options of Python.

**Test.** `tests/cases/missed_hangs/watch_ends_at_restart_with_interpreter_option.sh`.
