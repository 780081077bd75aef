# Static member with type units

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** With type units of DWARF 5, `OBJECT.STATIC_MEMBER` gives `ENOENT`.

**Cause.** Not isolated.

**Fix.** None. Not attempted, for lack of time.

**Test.** `tests/cases/values/static_member_with_type_units.sh`, an expected failure.
