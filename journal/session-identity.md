# A session's identity, and the evidence of its end

## Problem

A session's tag was `HOST:PATH`. That let a new session take over the stops of one whose directory was lost, but a private `/tmp`, a backup, a reboot
or a stale standby gave two sessions one tag. Each earlier fix added a guess about which directory "has" the tag. On d55b0bcb, several cases ended
or resumed another session, and in several more `down` exited with 0 beside a stopped rank.

## Design

| what | is identified by |
| --- | --- |
| A directory | 64 random bits in `.tgfs-session`, and again in the launch record |
| A daemon that `up` starts, and its stops | That ID, and for an agent the host's name |
| A node server that joins by hand, and its stops | A digest of the key and the address, which by the manual define such a session |
| A front end whose directory was deleted | Its open descriptor: the same inode as this directory, or one without links |
| A mount | A locked file in the directory |

Stops pass to a new ID only along a chain that is written down: the record names the ID that its own directory had. The three functions that
resolved tags are gone, and so is the scan of mounts' arguments.

Each front end's record names the other one. `up` does the first of these that applies, and then starts the standby and the mounts that are missing, with the
comparison that `status` prints:

1. A front end runs here: it ends nothing.
2. The directory is empty: it asks the standby's host. The key returns under a one-time mask, which travels as a launch's key does.
3. The directory has a roster: it starts a front end, which the takeover protocol may turn into the standby.
4. It has none: it restarts the other front end if necessary, and becomes its standby. If that has no roster either, it becomes the primary.

`down` accepts three kinds of evidence for another front end: its reply to the shutdown; a closed port, if it was the connected standby; or an agent's report.
If nodes remain, the agent leaves the record there, so either host can continue.

## Options

| option | why not |
| --- | --- |
| Keep adopting by path if the holder's node server is dead | A live session with a dead node server would lose its stop to any session at an equal path. |
| Send the ID in the join's reply | A front end that has lost its directory has a new ID, so daemons would change theirs while they hold stops. The key and the address survive that. |
| Keep the stop table only in `/dev/shm` | logind's `RemoveIPC` clears it at a logout, and Slurm's `job_container` makes both private. Rows have two copies with a version. |
| Make srun ignore SIGTERM | It waits for the signal, so its disposition is irrelevant. Without srun, the step goes on as after a power loss. |
| Hold `flux exec` so that the job's end reaches the agent | The daemons would end with the host of `up`, which a standby is meant to survive. |

## What failed

- The first `down` required a login to the other front end's host. On the test network, as on stock Debian, the login host's name resolves to loopback, so the
  standby's host logged in to itself. The agent now checks its host's name, and the closed port is evidence.
- The first supervised forwarder lost the mount's open files: its tunnel ended in order, and the gateway closed them. The tunnel is now killed with it.
- The first query reported only a session that the standby served. A tester rebooted both hosts, and got a second session.
- Two copies of a row made a node server at its descriptor limit miss a confirmation in 1 of 24 runs. With a retry, 96 of 96 passed.
- Removed nodes were first inferred from the record's started hosts, which a pair of `tgfsd` lacks. The front end now reports them.

## Costs

- A new session no longer takes over from a directory that was lost together with its front end, unless a standby has the record. Its stops need a `resume`.
- `up --standby` makes one more login, and `down` one more for a remote front end.
- `down` waits at least 20 s for a dead standby's host, as for a dead node.
- Each change of a stop writes two files.

## What does not hold

`down` still has five ways to end a daemon and makes one pass, for the reasons in `launch-record.md`; only `tgfs-down` repeats. A remote front end's own directory has
no plan, so a `down` there cannot log in to the nodes.

## Evidence

`tests/e2e/hosts/test_session_model.py`, 25 steps a seed: all of 12 seeds fail on d55b0bcb, eleven because `up` killed the other session's daemons. All 12 pass on f2c0baf3.
