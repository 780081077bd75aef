# Script globals under profiler

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Under `python3 -m cProfile`, the script's globals were not found.

**Cause.** `__name__` had to be the first global.

**Fix.** It is searched among all globals if it is not the first.

**Test.** `tests/cases/values/script_globals_under_profiler.sh`.
