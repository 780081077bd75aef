# Code swapped with mremap

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Code that `mremap` moved to one address got the other library's name.

**Cause.** A mapping was trusted while the process had no page fault, and `mremap` causes none.

**Fix.** A stack in a file that is mapped as a whole needs a paused thread and a fresh check of the mapping. Cost: a
stop for each such read. A program that maps and moves each segment apart is not noticed, and code that moved during its first lookup may be `[anonymous]`.

**Test.** `tests/cases/values/code_swapped_with_mremap.sh`.
