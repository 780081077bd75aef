# Python empty loop is progressing

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** Python's `while True: pass` was `progressing`.

**Cause.** Samples at one bytecode offset were taken for one long native call.

**Fix.** A sample in the interpreter's loop itself disproves such a call.

**Test.** `tests/cases/verdict_evidence/python_empty_loop_is_progressing.sh`.
