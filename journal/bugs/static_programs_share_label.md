# Static programs share label

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Different functions of one name in two unrelated static programs formed one class.

**Cause.** A static program's function matched every function of its name.

**Fix.** Between unrelated static programs, the sizes must be equal too.

**Test.** `tests/cases/values/static_programs_share_label.sh`.
