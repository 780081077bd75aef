# Copy of globals replaces script globals

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 4c33bd8, a copy of the script's globals was taken for them.

**Cause.** `__name__` was accepted at any position.

**Fix.** That needs a module's frame whose file is its `__file__`.

**Test.** `tests/cases/values/copy_of_globals_replaces_script_globals.sh`.
