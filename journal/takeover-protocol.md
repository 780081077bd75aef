# What survives a takeover

The [first standby](standby.md) copied the journal without waiting, and took over when the daemons that answered agreed. Testers
lost confirmed groups and nodes in seven ways, and one `kill` for rank 0 ended ranks 4-7. Three earlier patches had not converged.

## The protocol

It is **Cheap Paxos** (Lamport and Massa, DSN 2004): the two front ends are the main processors, and up to five node servers the auxiliary
ones, here called witnesses. A quorum is both front ends, or one with a majority of all voters. The voters change by Raft's joint consensus.
The replicated value is the whole journal, which now has the roster. `get_next_phase` in `takeover_phase.h` is the transition function.

| option | outcome |
| --- | --- |
| Witnesses store only "the standby is outdated", as the paper's do. | Rejected on paper. A cut of the standby for 0.3 s and then the primary's loss would end the session. |
| Every change goes to a majority, as in Raft. | Rejected on paper. Compute nodes would always hold the journal. The end of a job's node servers would take the majority with it, and refuse the joins of their replacements. |
| Witnesses store the changes since the standby's last acknowledgment. | Rejected on paper. It needs a second format, and a base that a rebooted standby lacks. |
| **Witnesses get the whole journal while the standby lags, and release it 5 s after that.** | One class, `Replica`, serves all three roles. |

A voter is a replica's random ID, which ends with its memory. So a rebooted front end or a restarted node server has no vote, and nothing needs a disk.
A standby first polls without effect, and makes its own promise last. One that is merely cut off therefore disturbs nobody.

With two hosts the standby alone is a quorum, and the primary alone is none.

## Opens do not wait

Waiting would put a round trip into the main job, and would refuse `ctl` on a cut-off primary. Instead a client's checkpoint has the journal's record of its
handle. After a takeover the nodes keep every group of an earlier term for an hour, which is one range in the session state.

## A front end without the journal

It steps down as soon as its saved roster, a daemon's join, a subscription or a probe names another front end. The standby's state machine then decides.

| option, if the other host is silent | outcome |
| --- | --- |
| Continue after a fixed time. | That was the bug, with 1.5 s. |
| Serve partial results meanwhile, and keep the old groups on the nodes. | Rejected on paper. `groups/` and returning clients each needed a third answer, "unknown". |
| **Serve nobody until the other answers or the operator gives it up.** | It takes two faults. `tgfs up` names the command. |

A refused port looked like proof that a replica is gone. But a firewall's `reject` gives the same error, and both sides of such a cut would take over. Only another
ID at the same address counts as proof. The exception is a front end without any state, for which 1.5 s of refusals suffice unless a daemon still has a primary.
So a reboot during a `reject` between that host and all others still starts a second history.

Where nothing shows an earlier session, a new front end must outwait the daemons' 8 s, or they must return sooner. A wait of over 8 s would make
the first results of each start with a fixed port partial, and with them each group that is selected then. So every such front end probes
witnesses on other hosts, which join after 0.75 s of silence, and the wait is 1.5 s. If those are all paused or cut off and the record beside the key is lost,
the start cannot be told from a first one: `complete_without_paused_nodes.sh` stays open.

## Three histories that stay open

In each, one front end gets the same inputs in two runs that need different results. So no rule that it follows alone is right in both.

| history | the other run | the only way out |
| --- | --- | --- |
| `complete_without_paused_nodes`: no directory, no record, and every old daemon is paused or cut off | A first start with that key and port. A paused daemon sends nothing, and the pause has no bound, so no wait separates the two. | Never say `complete` without expected nodes. That ends the documented start without them, in which each quorum needs a known total. |
| A rebooted front end behind a firewall that rejects all of its connections | Both front ends and the witnesses have ended. `reject with tcp reset` sends the segment that a closed port does. | Wait for the operator after each loss of both, as for a silent host. Not built: `tgfs up` would need to log in to the other host before it starts a front end. Telling an ICMP refusal from a reset would cover only some firewalls. |
| Two hosts: the standby takes over during a cut, changes a group, and loses its roster | It only reboots during the cut. The primary then has the right members, and must keep them. In both runs it sees a silence, and then an empty standby. | A successor alone confirms no change of a named group. Then the loss of the primary, which is one fault, refuses `mkdir` until the operator acts. A third host removes the history. |

## What it costs

| situation | before | now |
| --- | --- | --- |
| A lasting change with a healthy standby | No wait; a join up to 1 s | One round trip |
| The first one after the standby's loss | The same | Up to 0.5 s, and a snapshot for each witness |
| No quorum, as with two hosts and a lost standby | Confirmed, and perhaps lost | Refused after 3 s, until `tgfs remove standby` |
| The primary and a majority are lost. | A takeover after 5 s or more | None without the operator, or the primary's restart. Either drops the named groups. |
| A rebooted primary whose standby's host is silent | Served after 1.5 s, without groups | Serves nobody without the operator |
| A start with a fixed port and no expected nodes | 1 s | 1.5 s, and four probes a second to each witness |

`bench/run takeover --nodes 2000 --faults 3` on four cores of a loaded machine, two alternating runs each; p50 in ms. 16,000 nodes were not measured.

| fault | d55b0bcb | now |
| --- | --- | --- |
| The primary's host is lost. | 1,753; 1,728 | 1,523; 1,602 |
| It is killed with its supervisor. | 1,800; 1,737 | 1,686; 1,619 |
| Both are stopped. | 2,521; 2,524 | 2,488; 2,439 |

## What the tests found

`TakeoverTest` runs the real state machines and named groups on 2 to 8 hosts, with daemons beside both front ends, cuts, pauses, crashes, full disks, and
reboots with current, old and empty directories. Adapted to the interfaces of d55b0bcb, it fails there in 39 of 40 seeds, and with excess faults in 34 of 40.

| found by | mistake in my first version |
| --- | --- |
| `TakeoverTest`, 8 of 1,000 seeds | A primary that crashed during a join's commit restored the entry, and admitted the daemon without a quorum. A local record now marks the unresolved update. |
| `TakeoverTest`, 1 of 900 seeds | A new standby got a snapshot from an outdated primary, which then stepped down. Neither was a quorum, and neither was empty. |
| `TakeoverTest`, 1 of 2,100 seeds | Of two hosts, the standby took over during a cut, changed a group and rebooted. The primary never learned of it, and kept the old members. A subscription now has the term of the saved roster. If that is lost too, or the host starts with `--standby-of`, only a daemon can still show the takeover: dropping the groups at each reboot of a standby would lose them to a single fault. |
| `StandbyTest` | A primary that receives nothing still counted as alive at its witnesses. A probe now says how long its answer is overdue. |
| `StandbyTest`, seed 14 | A refused join ended a node server that the successor would have admitted. |
| A tester (a model) | [An ended session's standby](bugs/standby_of_ended_session_deposes_new_one.md), and [two](bugs/removed_standby_restores_old_members.md) [faults](bugs/new_standby_blocks_removal_of_lost_one.md) of the operator's removal |
