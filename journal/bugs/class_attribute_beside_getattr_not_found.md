# Class attribute beside getattr not found

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A class attribute gave `ENOENT` if the class had `__getattr__`, or a built-in base before a mixin.

**Cause.** Any replaced lookup, and any built-in base, ended the search.

**Fix.** Only `__getattribute__` does, or a built-in base that has the name. From Python 3.12 on, a built-in base's
dictionary is not in its type, which needs [another fix](attribute_after_built_in_base.md).

**Test.** `tests/cases/values/class_attribute_beside_getattr_not_found.sh`.
