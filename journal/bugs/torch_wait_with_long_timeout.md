# Torch wait with long timeout

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A communication call with a deliberate timeout of more than 4 minutes is `hung` before it expires.

**Cause.** Every PyTorch call has a timeout of 5 to 30 minutes as a guard against hangs, and the wait does not show its
purpose.

**Fix.** A long timeout counts if the program made the call itself, and the wait is not Gloo's, whose expiry closes all
connections. A program's own wait for a key that is never set changed from a right `hung` to `undetermined`: its
evidence equals this case's. The long timeouts of an installed package's calls remain guards, because counting them
leaves every hang in PyTorch's rendezvous `undetermined`.

**Test.** `tests/cases/false_hung/torch_wait_with_long_timeout.sh`.
