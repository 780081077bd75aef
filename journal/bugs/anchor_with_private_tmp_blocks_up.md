# Anchor with private tmp blocks up

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** `tgfs up` failed if the job of the tracing anchor had a private /tmp.

**Cause.** The node server below the anchor did not find the session directory.

**Fix.** It runs without the anchor, and says why, if the anchor has other files at the session directory or the key
file.

**Test.** `tests/cases/launch/anchor_with_private_tmp_blocks_up.sh`.
