# Name set union with text

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A union took each character for a rank, and other ranks were stopped.

**Cause:** The inherited operators iterate over the text.

**Fix:** They convert it first.

**Test:** `tests/cases/file_reads/name_set_union_with_text.sh`
