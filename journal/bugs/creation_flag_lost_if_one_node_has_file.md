# Creation flag lost if one node has file

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** `touch` and `dd conv=notrunc` reached only the nodes that had the file.

**Cause:** The kernel removes `O_CREAT`.

**Fix:** As for open_without_creation_flag.

**Test:** `tests/cases/file_writes/creation_flag_lost_if_one_node_has_file.sh`
