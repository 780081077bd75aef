# Copy skips node without export directory

**Found by** the tester of the files (a model), on d55b0bcb.

**Symptom.** `cp` to `@all` on the mount was `complete` without a node whose export's directory was missing.

**Cause.** The check for a missing directory began below the export's root.

**Fix.** It includes the root of an export that the node lists.

**Test.** `tests/cases/reports/copy_skips_node_without_export_directory.sh`.
