# Static member hides base member

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `globals/OBJECT.MEMBER` returned the base class's member that a static member hides.

**Cause.** The lookup skipped static members.

**Fix.** Static members and methods hide those of the bases. A static member is looked up by its qualified name.

**Test.** `tests/cases/values/static_member_hides_base_member.sh` and `test_lookup_of_members`.
