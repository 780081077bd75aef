# Python option of type bytes matches nothing

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `pattern=b"ERROR"`, a list or a compiled pattern gave a complete result without a match.

**Cause.** Each option went through `str`.

**Fix.** Bytes are used as they are. Containers and compiled patterns raise `TypeError`.

**Test.** `tests/cases/filters/python_option_of_type_bytes_matches_nothing.sh`.
