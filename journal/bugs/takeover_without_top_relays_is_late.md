# Takeover without top relays is late

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** A takeover took over 8 s if the top relays were lost with the primary.

**Cause.** The remaining witnesses had a live relay, which hid the loss from them.

**Fix.** The primary probes its witnesses directly.

**Test.** `tests/cases/takeover/takeover_without_top_relays_is_late.sh` and
`StandbyTest.StandbyTakesOverWhenEveryRelayIsLostWithThePrimary`.
