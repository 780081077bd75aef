# Page cache lags behind node

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** For about 200 ms, `sendfile`, `splice` and `mmap` give overwritten bytes.

**Cause.** The kernel sends no request for a cached page, so the front end [polls the
file](sendfile_misses_appended_data.md).

**Fix.** None.

**Test.** `tests/cases/file_reads/page_cache_lags_behind_node.sh`, an expected failure.
