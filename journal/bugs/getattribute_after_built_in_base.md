# Getattribute after built in base

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Since 2a0a94a, a class's default was shown although a later base has `__getattribute__`.

**Cause.** From Python 3.12 on, the search for it ended at a built-in base.

**Fix.** Each base is searched.

**Test.** `tests/cases/values/getattribute_after_built_in_base.sh`.
