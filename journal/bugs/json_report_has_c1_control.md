# Json report has c1 control

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs stacks --format json` prints a host name's U+009B unescaped.

**Cause.** `tgfs/stacks/render_structured.cpp` does not escape C1 control characters.

**Fix.** `serialize_json` escapes DEL and the C1 characters, for the HTML report too.

**Test.** `tests/cases/permissions/json_report_has_c1_control.sh`.
