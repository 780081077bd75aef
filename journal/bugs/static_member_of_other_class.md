# Static member of other class

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** Since 4c33bd8, a static member of an anonymous class gave that of another class.

**Cause.** The definition was searched by name alone.

**Fix.** A definition that refers to the declaration comes first.

**Test.** `tests/cases/values/static_member_of_other_class.sh`.
