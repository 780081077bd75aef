# Attribute after built in base

**Found by** the developer (a model) who fixed [attributes of mixins](class_attribute_beside_getattr_not_found.md).

**Symptom.** From Python 3.12 on, an attribute of a base that follows a built-in one gave `ENOENT`.

**Cause.** The built-in class's dictionary is not in its type, so it ended the search.

**Fix.** For a class of `builtins` and for `OrderedDict`, the names come from the type's tables of methods, members and
properties.

**Test.** `tests/cases/values/attribute_after_built_in_base.sh`.
