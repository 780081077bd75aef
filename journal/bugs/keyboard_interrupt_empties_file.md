# Keyboard interrupt empties file

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The file was empty on every node.

**Cause:** The close during the exception applied `O_TRUNC`.

**Fix:** Python closes with the new `tgfs_discard` after an exception and at garbage collection.

**Test:** `tests/cases/file_writes/keyboard_interrupt_empties_file.sh`
