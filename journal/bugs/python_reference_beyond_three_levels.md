# Python reference beyond three levels

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A Python loop is `hung` if its only change is a reference more than three levels from its variables.

**Cause.** The digest of the heap masks addresses, and the search for references has a bounded depth.

**Fix.** None. A deeper search lengthens the stop of each sample, and only moves the limit. Addresses in the digest
would also cover the temporary objects of the standard library, which move in every stuck loop. Neither was built.

**Test.** `tests/cases/false_hung/python_reference_beyond_three_levels.sh`, an expected failure.
