# Write ignores offset option

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** A write with the selector option `offset` replaced the whole file.

**Cause:** The option applies only to reads, and writes ignored it.

**Fix:** An `O_TRUNC` open with an `offset` is refused. Other opens may use the option for their reads.

**Test:** `tests/cases/file_writes/write_ignores_offset_option.sh`
