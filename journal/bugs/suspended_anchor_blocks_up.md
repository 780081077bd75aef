# Suspended anchor blocks up

**Found by** the tester of the operator's tools (a model), on d55b0bcb, also under real Yama in QEMU.

**Symptom.** Beside a suspended job, `tgfs up` hung, and other jobs' ranks started 30 s late.

**Cause.** The anchor is suspended with its job, and both waited for its reply.

**Fix.** `tgfsd` waits 2 s for a reply before it sends its request. A rank grants to a stopped anchor at once.

**Test.** `tests/cases/permissions/suspended_anchor_blocks_up.sh`.
