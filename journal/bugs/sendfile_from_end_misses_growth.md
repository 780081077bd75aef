# Sendfile from end misses growth

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `sendfile` keeps returning 0 at the size of the open.

**Cause.** The kernel sends no request there, and the front end [polls only some open
files](sendfile_misses_data_of_empty_file.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/sendfile_from_end_misses_growth.sh`, an expected failure.
