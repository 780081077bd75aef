# Credentials for guests

A colleague needed the session's account or its key to see a job's stacks. The key allows everything.

## Where the rule is enforced

| option | outcome |
| --- | --- |
| A principal in `FileSystem` | Not built. Subtrees, named groups, reports and restores would each need a check, and a new one would be open by default. |
| Signed tokens that the front end verifies | Not built. Revocation needs a list anyway, and the front end would parse guests' bytes. |
| One [gateway](remote-clients.md) process for each credential, with an allow-list | Chosen. |

The process has its own port, and a random TLS PSK that is on no disk of the owner. It never loads the session key. It outlasts front ends, as
any client does. It has its own process session, so the front end's queues give a credential one turn however many connections it opens. It
checks the expiry and its record before each message, so a revocation holds even if the process was paused.

`Grant` lists path patterns, option keys and filters. A name in a pattern never matches a selector, so `jobs/@all` and `RANK/@stack` are refused.
`GuestPolicy` lists requests and open flags.

## Ways around a check of paths

| way | measure |
| --- | --- |
| A checkpoint names any group of the lineage, and the client keeps it. | The gateway keeps it, and the guest gets a ticket. |
| A discarded open can finish late, and put its file under a reused ID. | An ID stays in use until its calls have ended. |
| The listing of `jobs`, the guess of a job and the survey name other jobs. | Their responses are filtered. |
| A temporary group can select anything. | Its one line must be `jobs/JOB/@SET`. |
| An abandoned write adds the client's text to `results/`. | The text is dropped. |
| A request without a response is never counted. | Each request must have the kind of call ID that its type has. |
| A client with few files may use the memory that is kept for `ctl`. | A guest always counts as having many. |

`cmdline` and `descriptors` need a permission, because arguments and paths often hold tokens. `values/` can follow pointers, so `variables` exposes
much of the memory.

The limits bound a guest's memory only loosely. At 512,000 ranks, 16 open results of seven kinds took the front end to at most 100 MB, and the owner's read stayed
complete. `filter=tree` on `status`, whose contents all differ, needs 111 MiB while it runs, whatever `max_bytes` says, so an owner's large read at that moment can get `ENOMEM`.
A hard share needs a budget for each client in the front end.

## One run of one job

| option | outcome |
| --- | --- |
| The gateway polls the job, and exits at its end | Not built. The next run can start between two polls, and a restart by the launcher looks like an end. |
| The gateway checks the resolved name in an open's reply | Not built. Listings, `where` and selections would each need the same check. |
| The credential has each node's launcher | Not built. That is 16,000 identities in each request. |
| The path carries the launcher's minimum age | Not built. It needs no common clock, but the path then changes with each call, which defeats the caches. |
| The path carries the time of `tgfs share`, as `jobs/NAME=TIME` | Chosen. One directory on each node enforces it for all operations. |

It costs nodes that join an elastic job later: the guest's results name their ranks as missing. It also depends on the two hosts' real-time clocks,
to within the job's age at `tgfs share` in one direction and the time to the next run in the other. A guest's opens take the path of an alias, which asks all nodes.

## Revocation from either host

The front end's journal has each credential. A list of the valid ones would fail closed, but would end every credential when the journal is lost, which
the manual does not allow. So gateways register twice a second, and the journal keeps the revoked ones until a day after their expiry. The front end
checks each request of a guest, so a paused gateway cannot use one. A revocation is lost only if the journal is lost before the gateway's next registration.

## Left

- A credential ends with the host on which it was made. One that is made on the standby's host outlasts the front end's host, with its open files.
- Nothing restarts a gateway that has crashed.
- Guests have no `follow/`, which needs writes.
- A guest that closes a connection frees its count of calls at once, although the front end may still work on them.
