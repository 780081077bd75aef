# Script globals under subinterpreter

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** While the main thread ran a subinterpreter, the script's globals were not found.

**Cause.** The innermost `__main__` was selected, in any interpreter.

**Fix.** Only frames of the main interpreter count.

**Test.** `tests/cases/values/script_globals_under_subinterpreter.sh`.
