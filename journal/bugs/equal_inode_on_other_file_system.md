# Equal inode on other file system

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A library without a build ID got the names of a file that was mounted over it.

**Cause.** The inode number was compared without the device.

**Fix.** The device is compared too. Where `stat` differs from `maps`, the node server maps the candidate and compares
its own `maps`.

**Test.** `tests/cases/values/equal_inode_on_other_file_system.sh`.
