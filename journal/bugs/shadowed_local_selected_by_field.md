# Shadowed local selected by field

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `field=main.step` selected the shadowed outer variable.

**Cause.** Both had one name, and the outer one came first.

**Fix.** The hidden one is named `main.step [shadowed]`.

**Test.** `tests/cases/values/shadowed_local_selected_by_field.sh`.
