# Static member with type units

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** With type units of DWARF 5, `OBJECT.STATIC_MEMBER` gives `ENOENT`.

**Cause.** GCC declares static members only in the compilation units' stubs of the class.

**Fix.** If a class of a type unit lacks the member, the search goes on with `CLASS.MEMBER`. A static member of a base
class is still found only by that class's name.

**Test.** `tests/cases/values/static_member_with_type_units.sh`.
