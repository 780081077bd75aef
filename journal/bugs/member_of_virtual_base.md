# Member of virtual base

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `ENOENT` for a member of a virtual base class.

**Cause.** A member whose location is an expression was skipped.

**Fix.** The expression is appended to the object's location.

**Test.** `tests/cases/values/member_of_virtual_base.sh` and `test_lookup_of_members`.
