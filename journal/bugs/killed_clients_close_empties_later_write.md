# A dead client's close emptied a later write

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** A waiting `O_TRUNC` was applied after the client's death and a `complete` write.

**Cause:** A closing file had already left the connection, whose end therefore did not cancel its write.

**Fix:** It leaves when the close has ended.

**Test:** `tests/cases/file_writes/killed_clients_close_empties_later_write.sh`.
