# Class default replaces python attribute

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 4c33bd8, a class attribute was returned for an instance's own, as with `threading.local`.

**Cause.** The instance's storage was not visible.

**Fix.** A class attribute needs the usual lookup and a visible dictionary.

**Test.** `tests/cases/values/class_default_replaces_python_attribute.sh`.
