# Copy to directory absent on one node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The node without it got a file of its name, and the others no copy.

**Cause:** Only an open that failed everywhere showed a directory.

**Fix:** The command checks the open's causes first. Cost: one more trip.

**Test:** `tests/cases/file_writes/copy_to_directory_absent_on_one_node.sh`
