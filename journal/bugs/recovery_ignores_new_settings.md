# Recovery ignores new settings

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a front-end crash, `up` ignored a new `--listen`, `--fan-out` or `--memory-budget`.

**Cause.** The recovery did not compare them. A first fix still ignored an option that had its default value.

**Fix.** `find_changed_options` compares each option that is on the command line.

**Test.** `tests/cases/recovery/recovery_ignores_new_settings.sh`.
