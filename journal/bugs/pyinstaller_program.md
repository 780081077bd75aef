# Pyinstaller program

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Every rank was ambiguous.

**Cause:** A parent that waits for a child with its own arguments is undecided.

**Fix:** The parent is a wrapper if only the child has the bootloader's variable.

**Test:** `tests/cases/selection/pyinstaller_program.sh`
