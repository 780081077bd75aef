# Sendfile misses appended data

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `sendfile` returned 0 at the size of the open.

**Cause:** It trusts the cached size, without a request.

**Fix:** Once a descriptor has read through the page cache, its version is polled every 200 ms. A change invalidates the
pages and extends the size. No exact fix exists, because the kernel sends nothing; refusing such reads would break
`sendfile` and `mmap`.

**Test:** `tests/cases/file_reads/sendfile_misses_appended_data.sh`
