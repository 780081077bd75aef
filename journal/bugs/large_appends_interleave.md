# Large appends interleave

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Records interleaved.

**Cause:** Each part of 512 KiB was an append of its own.

**Fix:** The node collects the parts and writes them once. Cost: the write's size in the node's memory budget.

**Test:** `tests/cases/file_writes/large_appends_interleave.sh`
