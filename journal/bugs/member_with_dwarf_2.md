# Member with dwarf 2

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `ENOENT` for a member compiled with `-gdwarf-2`.

**Cause.** A member whose location is an expression was skipped.

**Fix.** The expression is appended to the object's location.

**Test.** `tests/cases/values/member_with_dwarf_2.sh` and `test_lookup_of_members`.
