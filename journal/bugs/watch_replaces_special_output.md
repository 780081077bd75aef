# Watch replaces special output

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** Run by root, `tgfs watch --output /dev/null` replaced the device node with a regular file.

**Cause.** The rename ignored the type of its destination.

**Fix.** `write_private_file` replaces only regular files. `write_output_file` follows the links of this user and root,
and writes to a character device, FIFO or standard stream in place.

**Test.** `tests/cases/file_writes/watch_replaces_special_output.sh`.
