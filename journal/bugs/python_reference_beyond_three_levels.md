# Python reference beyond three levels

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A Python loop is `hung` if its only change is a reference more than three levels from its variables.

**Cause.** The digest of the heap masks addresses, and the search for references has a bounded depth.

**Fix.** A moved reference changes two reference counts, which cancelled in the sum over equal objects. The digest of a
container with several owners now depends on its address. Of eight stuck Python loops with temporary objects, the same
six are `hung` before and after.

**Test.** `tests/cases/false_hung/python_reference_beyond_three_levels.sh`.
