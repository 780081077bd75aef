# Python nan has sign

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A NaN from arithmetic was `-nan`.

**Cause.** The sign bit was formatted.

**Fix.** Every NaN is `nan`.

**Test.** `tests/cases/values/python_nan_has_sign.sh`.
