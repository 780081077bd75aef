# Anchor of other installation blocks up

**Found by** the tester of the operator's tools (a model), on d55b0bcb, also under real Yama in QEMU.

**Symptom.** After an upgrade had removed the anchor's installation, `tgfs up` failed until the job ended.

**Cause.** The anchor runs only its own `tgfsd`.

**Fix.** `tgfsd` runs without the anchor unless that program exists and is of its release.

**Test.** `tests/cases/permissions/anchor_of_other_installation_blocks_up.sh`.
