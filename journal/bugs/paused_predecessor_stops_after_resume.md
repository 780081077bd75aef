# Paused predecessor stops after resume

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A paused node server that was replaced from another PID namespace stopped a rank after its successor's `resume`.

**Cause.** Only the successor's signal fenced it.

**Fix.** The predecessor checks [the write's expiry](../write-expiry.md), and the successor gets no write before that.

**Test.** `tests/cases/late_writes/paused_predecessor_stops_after_resume.sh`.
