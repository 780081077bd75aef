# Torch file store wait is hung

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A wait of 30 s in a FileStore was `hung`.

**Cause.** The store sleeps between attempts, so no system call shows its timeout.

**Fix.** A PyTorch call that the program made itself and that sleeps has a possible deadline. A wait for a key that is
never set has the same evidence, and is `undetermined`.

**Test.** `tests/cases/false_hung/torch_file_store_wait_is_hung.sh`.
