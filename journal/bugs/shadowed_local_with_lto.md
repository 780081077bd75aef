# Shadowed local with lto

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** Since 0f7c1b3, with `-flto`, an inner variable hid the outer one before its declaration.

**Cause.** File indexes of different units were compared.

**Fix.** Only the lines are compared there.

**Test.** `tests/cases/values/shadowed_local_with_lto.sh`.
