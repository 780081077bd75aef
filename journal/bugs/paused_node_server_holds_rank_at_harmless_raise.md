# Paused node server holds rank at harmless raise

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** A handled `raise` stayed stopped while the node server was paused.

**Cause.** Only the node server could read the signal number.

**Fix.** The sample of the hit has the argument, so the holder of breakpoints decides alone.

**Test.** `tests/cases/breakpoints/paused_node_server_holds_rank_at_harmless_raise.sh`.
