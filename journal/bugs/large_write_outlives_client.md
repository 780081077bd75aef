# Large write outlives client

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** From the code: a write above 512 KiB went on after its client had timed out or died, and could overwrite
a later write.

**Cause:** The front end sent each part without regard to the connection.

**Fix:** The end of a connection cancels the remaining parts, and nodes apply the parts together.

**Test:** `FileSystemTest.CanceledWriteSendsNoFurtherPart`
