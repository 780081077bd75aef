# Watch replaces symbolic link

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch --output LINK` replaced the link, and its target kept an old report.

**Cause.** The rename ignored the type of its destination.

**Fix.** `write_private_file` replaces only regular files. `write_output_file` follows the links of this user and root,
and writes to a character device, FIFO or standard stream in place.

**Test.** `tests/cases/file_writes/watch_replaces_symbolic_link.sh`.
