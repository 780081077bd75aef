# Stopped dwarf reader

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a `stop` of `tgfs-dwarf`, every read of new source lines was partial.

**Cause.** The node server waited for it without a timeout.

**Fix.** A stopped reader is ended and replaced.

**Test.** `tests/cases/deadlines/stopped_dwarf_reader.sh`.
