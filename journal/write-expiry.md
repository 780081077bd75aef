# The expiry of a write

**Problem.** A write was fenced only by the front end's list of pending operations. That failed in four ways, each shown by a case in
`tests/cases/late_writes`:

1. The client's timer returned a write that the front end still listed, or whose next part it had yet to send.
2. The front end estimated a forwarded request's age from the fastest request of its connection. After a break, all were old, so none seemed so.
   The same estimate never aged, so a slow clock got every call refused.
3. The list reaches only the node that gets the later write. A paused node that shares a directory, or a paused predecessor, never sees it.
4. A call that had started, such as `rm -r`, had no end at all.

**Design.** One expiry, converted at each hop by a bound that can only make it earlier (`ClockMapping`), and one place that orders writes
(`WriteFence`). `docs/architecture.md` describes both.

| option | why not, or its cost |
| --- | --- |
| Deduct the delay that `DelayEstimator` infers from send times | It is no bound: the first request of a link always seems fresh, and a bypass opens new links just when a daemon is paused. |
| Ask the parent for permission at each write | Doubles the latency and messages of every write. A sample is good for minutes, and the open can fetch it. |
| The expiry is the deadline | With `timeout=1h`, a wait for it takes an hour. Hence the 10 s and the renewal, which no write with the default `timeout` of a single round trip needs. |
| Later writes wait for each write with an unconfirmed node | A later write with a short `timeout` would fail on healthy nodes. The write that lost the node waits instead. Others wait only if its caller has left, and their paths may name its file (`WriteScope`). At first all writes of files did, so one Ctrl-C failed unrelated writes. |
| The same wait for `ctl` | `resume` must not wait. A process has one node, so only a successor of that node server waits. |
| The front end alone extends a call when it sends progress | Over a cut link, the client never gets it, and returns while the parts go on. So the client answers each progress report. |
| A lock that lets a node server find its successor | It does not cross user namespaces or hosts. |

**Wrong guesses.** The age of the last response is no measure of a sample: an idle library reads its hello's response minutes late, which
would have refused its first write. `ServerClock` therefore bounds the error by the round trip. And a relay cannot simply hold a request, because the
link's next route is encoded against that request's. A write that awaited its expiry first kept its room in the write window, and was renewed until its
paused node was given up. That doubled the 10 s, and starved the 63 other writes of `test_pending_writes_wait_within_the_budget`.

**Evidence.** `LateWriteTest` and `WriteExpiryTest` pause each party at each step. We removed one mechanism at a time:

| removed | fails with a pause of |
| --- | --- |
| The caller's expiry | The forwarder, the front end |
| The node's check | The forwarder, the front end, a node, a replaced node server |
| The wait of a write of files for its expiry | A node |
| The wait of later writes | A replaced node server |
| The renewal | None; a member that takes 40 s fails |

**Costs.**

- A write of files that loses a node returns at its expiry: after 4.75 s with the default `timeout`, where it took about 1 s for a lost host and 4 s for a hung
  node server. A crashed node server costs nothing, and later writes skip the node.
- After the loss of a node server during a write, its successor gets no write for the rest of that expiry.
- An open for writing on a link without a good sample costs two small messages. A write on a new bypass link costs one more round trip.
- A write of several round trips fails if its client is stopped for the whole `timeout`.
- A write on the mount that loses its connection fails at its deadline, or after 10 s, not at once.
- Reads carry one more byte a request, and 8 more bytes in each header of the client protocol.

**Limits.** See `docs/guarantees.md`. A successor of the front end could close the last one by holding all writes for 10 s, which would make every write
wait after each replacement, for a case that needs two faults.
