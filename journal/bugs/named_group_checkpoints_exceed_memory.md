# The checkpoints of named groups exceed the memory limit

**Found by** the tester of limits (a model), on d55b0bcb.

**Symptom.** 200 named groups of 512,000 scattered ranks grew the front end to 489 MiB.

**Cause.** The journal had 2 MB of names for each group, which no budget counted.

**Fix.** The journal has each table of names once, by its digest, until its last group is removed. That is a twentieth of what the budget counts for the table.

**Test.** `tests/cases/overload/named_group_checkpoints_exceed_memory.sh`.
