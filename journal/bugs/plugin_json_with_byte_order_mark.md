# Plugin json with byte order mark

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The read printed invalid JSON with status 0.

**Cause.** The parser skips a byte order mark.

**Fix.** It is refused.

**Test.** `tests/cases/filters/plugin_json_with_byte_order_mark.sh`.
