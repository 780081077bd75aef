# Partial selection without newline exits with 0

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `tgfs write` of a partial selection without a newline exited with 0.

**Cause.** The close applied the selection, after the command had asked whether it was complete.

**Fix.** The command ends the line itself.

**Test.** `tests/cases/reports/partial_selection_without_newline_exits_with_0.sh`.
