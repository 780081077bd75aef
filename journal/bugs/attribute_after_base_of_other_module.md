# Attribute after base of other module

**Found by** a developer (a model).

**Symptom.** In Python 3.14, an attribute of a base that follows `datetime.date` gives `ENOENT`.

**Cause.** That class's dictionary is in the interpreter's state, and its module adds names that the type's tables lack.

**Fix.** None was tried. [The classes of `builtins`](attribute_after_built_in_base.md) are handled.

**Test.** `tests/cases/values/attribute_after_base_of_other_module.sh`, an expected failure.
