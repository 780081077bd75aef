# Socket timeout read changes socket

**Found by** the developer (a model), on c4f2f50.

**Symptom.** From reading: each read of `wait`, `progress` or `evidence` duplicated the socket that a thread waited for.
Linux then gives the socket the reader's `net_cls` class and `net_prio` priority, and a `close` of the job does not
release it before the reader's.

**Cause.** Only `getsockopt` reveals `SO_RCVTIMEO`.

**Fix.** `wait` and `progress` duplicate nothing. `evidence` does so only if the network cgroups are equal, only for a
socket that the thread has awaited for 100 ms, and only once in each sleep. Otherwise the timeout is unknown. A `close`
that falls between the three calls is still completed by the node server. Never reading the timeout would make every
hang on a blocking socket `undetermined`.

**Test.** `SocketTimeoutTest`. No test mounts `net_cls`, which would affect the whole host.
