# Anchor of container redirects export

**Found by** the tester of the operator's tools (a model), on d55b0bcb, also under real Yama in QEMU.

**Symptom.** `tgfs cp` to an export replaced a private file of the job's container.

**Cause.** A node server below the anchor has the context of the job that started the anchor.

**Fix.** `tgfsd` compares each export's tree with the anchor's view, and runs without the anchor if they differ.

**Test.** `tests/cases/permissions/anchor_of_container_redirects_export.sh`.
