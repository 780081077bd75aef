# Read ahead after write

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** It returned replaced bytes.

**Cause:** A write dropped only its own descriptor's buffer.

**Fix:** Any write to a real file drops every read-ahead buffer. Cost: less read-ahead beside writers.

**Test:** `tests/cases/file_reads/read_ahead_after_write.sh`
