# Recovered node stays absent from events

**Found by** the simulator, after a new tree plan had changed its random draws.

**Symptom.** A reader of `events` with a long timeout reported a healthy node as `timed_out`, and lacked its events,
until that timeout.

**Cause.** The reader asks a node again when its health has changed since the last check, which can be 1 s ago. This
node had failed and recovered in between.

**Fix.** A node that misses an exchange counts as failed at the last check.

**Test.** `EventTest.NodeThatRecoversBetweenTwoChecksOfTheTopologyIsAskedAgain`.
