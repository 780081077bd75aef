# Anonymous union member hides base member

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `globals/OBJECT.MEMBER` returned the hidden member of the base class.

**Cause.** Only direct members preceded the base classes.

**Fix.** `member_lookup.cpp` follows the language's rules: own and anonymous members, then all bases. An ambiguous name
gives `ENOTUNIQ`.

**Test.** `tests/cases/values/anonymous_union_member_hides_base_member.sh` and `test_lookup_of_members`.
