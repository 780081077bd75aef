# One path for membership

## Problem

0.4.0 decided which processes a path means in several places. An open had four searches for a rank that two nodes claim (by member name, by a
list of claimed prefixes, by the rank of each match of a view, and by history), and the open of a named group's file had a fifth. A listing had none of them,
ignored `where`, and had its own test for an alias of two jobs. The open of a single file discarded its missing nodes. About twenty cases in `tests/cases/selection`
each record a form of path that one of the searches had missed.

## Decision

- **One record of claims.** A node reports each rank through which the path leads, with the indexes of its members. `RankClaims` finds the ranks of two nodes,
  for every open, listing and pin. Names play no part, so a new form of path needs no new search. A model test compares it with a count of nodes.
- **A listing is an open** of the directory, followed by the listing of the members, which named groups already had. Only a literal directory of one node needs no open.
- **A lookup still asks one node first.** A directory exists as soon as one node has it, so no later response can change that. A file with `where` is also opened.
- **A single file of a rank keeps what is undecided,** and returns it after its content.

## Options and wrong guesses

| option | outcome |
| --- | --- |
| Report only the claims, and open again with the list of ambiguous ranks | Not built. The front end would need no indexes, but a first round that waits for a stuck `where` leaves no time for the second. |
| One claim for each rank | Not built. The records of a job would differ on every node. Runs relative to the node's first member keep the state of 1,000 nodes below 48 bytes. |
| Entries in the open's own response | Not built. Relays merge the entries before the front end knows which ranks are ambiguous. So a listing takes two round trips. |
| Every single file of a rank is partial while any node is missing | Built first. It failed four tests that read a healthy rank beside a dead node, as users do. Slurm, the MPI launchers, Flux and PALS start each rank once under a name of their own, so only PyTorch jobs and jobs made by hand now pay this. |

Simulated jobs had no name in their description. The first version therefore took rank 1 of two simulated jobs for one rank.

## The false `ENOENT` of a view

[Three opens at 16,000 nodes](bugs/faults_at_scale_hide_healthy_members.md) gave it, and their record is gone. The cause is still unknown. These attempts with 0.4.0's
code for lookups gave none, with 95% of the paths in views and all clients on the mount:

| attempt | opens of views | `EHOSTUNREACH` |
| --- | --- | --- |
| 300 nodes, with kills, pauses, cuts and resets | 1,873 | 237 |
| 2,400 nodes, also with 12% packet loss | 485 | 162 |
| 500 nodes with 512,000 ranks, and almost no free PID | 77 | 15 |
| 16,000 nodes with exports | None: the launch ran out of PIDs at a limit of 22,000 | |

The simulator's clients now look up, list and open views and jobs, and it checks each `ENOENT` against the model: 6,000 seeds of the new code had no violation. Reading the code found one
way to a false `ENOENT`: that error of one node, whose listed directory had just vanished, became the result although others were missing. That is fixed, but an open cannot have taken it.

A second audit followed every source of `ENOENT` from the node to the caller:

| layer | finding |
| --- | --- |
| Kernel | The mount never replies with a negative entry that has a timeout, and never deletes an entry by notification. An evicted inode gives `ESTALE`. |
| Mount process and libraries | A missing socket or session directory becomes `ECONNREFUSED`. |
| Front end | A lookup and an open give it only from `make_no_match_error`, without a missing node, or if every target has failed with it. The first node of a lookup can only confirm a path. |
| Node | Only `ENOENT`, `ENOTDIR` and `ESRCH` of its own lookup count as absence. Any other error fails the node or the name. |

Six clients then made 31,107 opens of views on the mount in 60 s, with 12 nodes of which two had the file, and timeouts from 10 ms. There were 58 pauses, 22 kills
of both nodes and 27 kills of the front end. 10,583 opens gave `EHOSTUNREACH`, 2 `ETIMEDOUT`, and none `ENOENT`.

## The roster and the session record

An appended log cannot show that its last updates are missing, so the file now starts with a count and a checksum, which each save overwrites. One `fdatasync` covers
both writes. A power loss between them makes the roster count as lost, which is slow but safe, so a second flush was left out.

The session record was written by a timer after the plan, which left milliseconds in which an admitted node was in no durable place outside the session directory. It is now part of the
save that precedes the admission. A key directory that hangs delays one save by 2 s, after which the record goes to a temporary directory.
The record names its session, so `tgfs down` can remove it without a front end. fe2cd5c had removed it unchecked, and took another session's.
