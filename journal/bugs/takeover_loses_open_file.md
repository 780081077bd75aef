# Takeover loses open file

**Found by** a developer (a model), on d55b0bcb.

**Symptom.** A file whose open the standby had not received gave `ESTALE` after the takeover.

**Cause.** The successor kept only the groups of its journal.

**Fix.** After a takeover, the nodes keep all earlier groups for an hour, and a client's checkpoint has the journal's record.

**Test.** `tests/cases/takeover/takeover_loses_open_file.sh`.
