# Script globals under profiler in function

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Under `python -m cProfile`, the script's globals gave `ENOENT` while it was in one of its functions.

**Cause.** Only the innermost frame of each file was examined, but only the module's frame proves the dictionary.

**Fix.** A module's frame is always examined.

**Test.** `tests/cases/values/script_globals_under_profiler_in_function.sh`.
