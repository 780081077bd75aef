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
| An abandoned write adds the client's text to `results/`. | The text is dropped. |
| A request without a response is never counted. | Each request must have the kind of call ID that its type has. |
| A client with few files may use the memory that is kept for `ctl`. | A guest always counts as having many. |

`cmdline` and `descriptors` need a permission, because arguments and paths often hold tokens. `values/` can follow pointers, so `variables` exposes
much of the memory.

Sixteen files of 2 MiB of content bound a guest's results to a fifth of the default budget, plus two bytes a rank for each file.

## Left

- A credential ends with its host. A standby would need a second gateway with the same secret, and a revocation that reaches both.
- Nothing restarts a gateway that has crashed.
- Guests have no named groups, so no `stacks --stop`, and no `follow/`, which needs writes.
- A guest that closes a connection frees its count of calls at once, although the front end may still work on them.
