# Name set of bytes selects other ranks

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `NameSet(b"0-3\n")` had the ranks 10, 45, 48 and 51.

**Cause.** Bytes are an iterable of numbers.

**Fix.** They raise `TypeError`.

**Test.** `tests/cases/named_groups/name_set_of_bytes_selects_other_ranks.sh`.
