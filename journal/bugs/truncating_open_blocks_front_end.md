# Truncating open blocks front end

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** An `O_TRUNC` open by a process with 8,000 open files blocked the front end.

**Cause:** Each descriptor was compared with each open file.

**Fix:** A hash table by path.

**Test:** `tests/cases/file_writes/truncating_open_blocks_front_end.sh`
