# Transfers hide computation without perf events

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Without perf events, such a rank shows only its sleeps, or fails with `ETIMEDOUT` if it never sleeps.

**Cause.** An interrupt [could shorten a write](write_without_sleep_forbids_interrupt.md), so a thread is read only while it
sleeps.

**Fix in 0.4.0.** None.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/transfers_hide_computation_without_perf_events.sh`.
