# Enumerator hides base member

**Found by** an independent tester (a model), on 1bb13fe.

**Symptom.** A base's member was returned although an enumerator hides it.

**Cause.** Enumerators were ignored.

**Fix.** They hide it.

**Test.** `tests/cases/values/enumerator_hides_base_member.sh`.
