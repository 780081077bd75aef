# Library hides undecided single file

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** Python's `Session.read_bytes` returned the content of a contestable rank with no sign that it was undecided.

**Cause.** Only the mount returned the cause at the end of the content.

**Fix.** `tgfs_read` does too, and `Session.read_bytes` raises it. `tgfs gdb` says so.

**Test.** `tests/cases/reports/library_hides_undecided_single_file.sh`.
