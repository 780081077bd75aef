# Mv replaces link to directory outside export

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `tgfs mv FILE LINK` replaced a link to a directory outside the export, and the next one destroyed the first
file.

**Cause.** Such a link has the attributes of a file.

**Fix.** The node refuses a destination that leads out of the export or to a directory.

**Test.** `tests/cases/name_changes/mv_replaces_link_to_directory_outside_export.sh`.
