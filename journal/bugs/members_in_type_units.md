# Members in type units

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `-fdebug-types-section`, members and enumerators were not found.

**Cause.** `DW_AT_signature` was not followed.

**Fix.** Types and their names follow it.

**Test.** `test_lookup_of_members`.
