# Launch and shutdown

All figures are from one shared 32-core machine that had other load. Hosts are network namespaces with a real
sshd and Slurm 22.05.

## Finding a session's processes

`tgfs down` must end paused daemons, work without a front end, never hit a reused PID, and return only when the
PIDs are free: two clusters of 16,000 nodes do not fit under `pid_max` 32768.

- PIDs from the roster (not built): stale after a crash, and blind to daemons that have not joined or were replaced.
- A process group (not built): its ID can be reused too, and each `sim start` makes another.
- Chosen: a tag in each daemon's environment, a scan of `/proc`, and a signal through a pidfd that is opened before
  the tag is checked.

The scans cost 0.6-0.7 s of a 1.8-2.0 s `down` at 16,000 nodes. Their cost follows all `tgfsd` processes of the machine:
`down` of 1,000 nodes took 0.14 s alone and 0.94 s beside a large session.

PID 1 of this machine reaped an orphan after 1.5-2.0 s, and that of a container may never do so. So each launch runs
below a subreaper, whose exit also proves that every descendant's PID is free.

| nodes | 1,000 | 2,000 | 4,000 | 8,000 | 16,000 |
| --- | --- | --- | --- | --- | --- |
| `up --simulate` (s, one run) | 0.34 | 0.53 | 1.25 | 2.45 | 5.05 |
| `down` (s) | 0.14 | 0.28 | 0.53 | 1.18 | 2.04 |

Before `tgfsd` forked in batches and accepted on threads, one `up` of 16,000 nodes took 57 s, under heavier load.

Killing the local daemons is not enough when the front end is dead: remote daemons remain, and stopped processes stay
stopped. `down` therefore starts a new front end on the saved roster and shuts down through it.

## ssh: one timeout for any number of dead hosts

If the first host of a subtree is dead, trying its successors in turn costs a timeout each. Sending the subtree to two
hosts at once starts daemons twice. So the remote agent speaks first, and gets its subtree only after that greeting. A
host that is silent for 1 s keeps its connection but loses its subtree, which is split four ways. A wrong guess costs
only a wider tree and a few more relays.

| 128 hosts | `up` (s) | `down` (s) |
| --- | --- | --- |
| all from the front end | 0.58, 0.63, 0.59 | 0.76, 0.77, 0.74 |
| fan-out 32 | 0.63, 0.78, 0.91 | 1.19, 0.77, 0.76 |
| fan-out 12 | 1.49, 0.65, 0.56 | 0.51, 0.68, 0.85 |
| fan-out 32, the first 40 drop all packets, `--timeout 20s` | 20.06; the other 88 up | 0.55 |

The tree gains nothing here, because all hosts share the same cores. It bounds the logins that one host makes; its gain
on separate machines is not measured.

The front end retries a host that an agent could not reach. The first version queued that host again when the agent
exited. Two daemons then had one name and replaced each other, and a read right after `up` was occasionally partial.

## srun

`--no-kill` and `--kill-on-bad-exit=0` were expected to carry a step past a dead node. They do not: with one slurmd
stopped or cut off, srun aborted the step and killed the tasks on the live nodes. The greeting solves this too: no daemon
starts until every node has answered, and otherwise a second step runs on those that did. On 32 nodes `up` took
0.29-0.36 s, and 4.6 s with two nodes cut off (`MessageTimeout=3`).

Cancelling the step was expected to end paused daemons. With `proctrack/linuxproc` a process survived, so `down` runs the agents
again, under srun as under ssh.

## The key under srun

Slurm does not encrypt a step's streams, and the key was on standard input. Only the last option was built.

| option | verdict |
| --- | --- |
| The environment, or `sbcast` | Also in the clear |
| A file | Needs a shared file system, which may be the one that hangs |
| The key wrapped for each host, on standard input | srun sends all input to all tasks: 16,000 lines to 16,000 hosts are about 11 GB |
| A listener of `tgfs up` | A second port, where a firewall may allow only that of `--listen` |
| X25519 over srun's streams, then one TLS connection to the front end | Chosen: constant bytes and one more handshake for each host |

## Signals for the job

Slurm signals every process of every step. Ignoring all signals would also have disabled `kill` for an administrator,
so the daemons, the agent and the reaper check that the sender is `slurmstepd`.

## The fan-out after slow hosts

With 3 of 200 hosts offline at fan-out 8, the front end had 15 children. The first guess was a lack of relays. There
were too many: a subtree that is split again starts more, and the planner left the unused ones at the top. They now
fill free slots. A lack is possible too, when the front end has to reach each host itself, and even at 65 healthy
hosts, whose login tree has 10 inner hosts where the plan needs 11. A second round of logins starts those relays.

## The end of the job

Once the daemons ignored Slurm's SIGTERM, a job that ended with its session still up stayed in `COMPLETING` for all of
`KillWait`: 20 s of 20 s in one run. Asking `squeue` from each node would flood the controller. Slurm ends a job with
SIGCONT and SIGTERM, so the agent ends the daemons after that pair, once no other step of the job runs on its node.

## A daemon that `down` cannot reach

After the cut ends, its join is refused, as it also is after a crash of the front end. So it waited 10 minutes for a successor.

| option | verdict |
| --- | --- |
| The daemon exits if some other daemons refuse connections too | Not built: a guess, which a few crashes make wrong |
| The front end's port stays open, and refuses joins | Not built: the next session cannot have that port |
| `down` leaves a process that dials those daemons | Chosen. The 5,163 daemons of a machine had ended within 5 s of its return. |
