# Inherited static member in type unit

**Found by** the developer (a model) who fixed [members in type units](members_in_type_units.md).

**Symptom.** With `-fdebug-types-section`, an inherited static member gave `ENOENT`.

**Cause.** GCC can omit static members from a type unit, and the search for their definitions ignored the bases. The
type units of a `.dwo` file were not searched for classes.

**Fix.** The search follows the bases, and includes those units.

**Test.** `tests/cases/values/inherited_static_member_in_type_unit.sh`.
