# Compare across sessions

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `--compare` listed sleeping ranks as moved.

**Cause.** Each session numbers equally named functions in its own order, and frames were compared as text.

**Fix.** A report has a `session_id`. Reports of different sessions are compared without the numbers, and a rank whose
stacks differ only in them is `undecided`.

**Test.** `tests/cases/values/compare_across_sessions.sh`.
