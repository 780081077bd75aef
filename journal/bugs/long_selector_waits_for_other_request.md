# A large request waited for another without a deadline

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A `resume` with a selector of 90 KB, or a write of 100 KB, got no answer and lost its connection.

**Cause:** With half of the budget in use, one pending request above 64 KiB kept all others in their sockets.

**Fix:** A request waits only if the pending large ones have over 1/32 of the budget. A write waits for at most three
quarters of its timeout, and any other request for 1 s. The wait counts against the timeout. Ending every wait after a second
without progress refused writes that only waited for a paused node.

**Test:** `tests/cases/deadlines/long_selector_waits_for_other_request.sh`, `large_write_waits_beyond_its_timeout.sh`.
