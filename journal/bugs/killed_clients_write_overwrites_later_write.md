# A dead client's waiting write replaced a later one

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** After Ctrl-C, a write that had waited in the write window was sent, and overwrote a `complete` one.

**Cause:** The end of a connection canceled only the further parts of a write.

**Fix:** It cancels every write that has not been sent, in the window or in a group's queue.

**Test:** `tests/cases/file_writes/killed_clients_write_overwrites_later_write.sh`.
