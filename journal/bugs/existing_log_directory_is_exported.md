# Existing log directory is exported

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The user's own `logs/` tree in an existing session directory is readable without `--export`.

**Cause.** `provider/exports/node_root.cpp` exports the log directory without a filter.

**Fix.** `logs/` presents only regular files named `*.log` or `*.log.1` that are empty, have a line in the format of a
daemon, or are the output of srun.

**Test.** `tests/cases/permissions/existing_log_directory_is_exported.sh`.
