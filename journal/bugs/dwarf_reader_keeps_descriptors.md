# Dwarf reader keeps descriptors

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs-dwarf` kept deleted programs and exported files open.

**Cause.** It kept every inherited read-only descriptor.

**Fix.** A thread with its own, empty descriptor table forks the child, which gets only the descriptors that it needs.
Cost: one thread in each real node server.

**Test.** `tests/cases/deadlines/dwarf_reader_keeps_descriptors.sh`.
