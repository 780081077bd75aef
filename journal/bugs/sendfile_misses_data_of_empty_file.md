# Sendfile misses data of empty file

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `sendfile` never returned the data of a file that was empty at the open.

**Cause:** Only the read of a page started the polls of a file's size.

**Fix:** The open of an empty file starts them, for up to 64 files, and a `read` ends them. Polling every open file
would load the tree, so a first `sendfile` at the end of a file with content still sees no growth without an `fstat`.

**Test:** `tests/cases/file_reads/sendfile_misses_data_of_empty_file.sh`
