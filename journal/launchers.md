# Launchers for Kubernetes, Flux, PBS, LSF and any command

## Problem

Only ssh and srun started daemons, and only where tgfs was installed and the front end shared a network with the hosts. Pods
have none of the three.

## One mechanism

A launcher is a command that runs some words on one host with the standard streams. A scheduler contributes only a query, which
gives the hosts and a template. ssh is the same launcher with one addition: its agents log in to further hosts. kubectl and
`flux exec` need credentials or an environment that only the first host has, so they are not recursive. srun shares the agent and its
messages, but keeps its own launcher: one step for all hosts costs the controller one request, not one a host.

| question | options | choice |
| --- | --- | --- |
| The key | On standard input, as under ssh; fetched from the front end, as under srun; encrypted for each agent | The last, for ssh too. Audit proxies record `kubectl exec`, and a fetch needs a file beside the front end, which may be in a pod. It resists a reader of the streams, not a writer. |
| A launcher that kills its command's descendants | Always keep the command; never | Only `blaunch` and templates stay. Hundreds of idle kubectl processes are too large, and containerd and Flux leave descendants alone. |
| PBS's task manager | `pbs_tmrsh`, `pbsdsh` | Neither: `tm_spawn` carries no standard input, so a secret would have to be an argument. ssh reaches the job's hosts. |
| The timeout without a tree | For all hosts; since the last progress | The second, because the total grows with the host count. |

## The programs

`kubectl cp` needs tar. A script on the shell's input asks for each file, so the shell has read the script before a binary byte follows.

| for an image without glibc | verdict |
| --- | --- |
| A static build | Not built: plug-ins, NVML and name services need `dlopen`. |
| Run `ld.so PROGRAM` | Not built: the process name and `/proc/self/exe` become the loader's, and tgfs finds its processes and `tgfsd` by them. |
| `LD_LIBRARY_PATH` | Not built: it reaches the image's own programs, such as a debugger. |
| Rewrite `PT_INTERP`, and turn `DT_DEBUG` into a `DT_RPATH` | Chosen. It costs 3 MB more. |

A `noexec` mount is the administrator's policy, so a pod with no other directory fails and names the remedy.

## A front end outside the pod network

| option | verdict |
| --- | --- |
| Tunnel the tree's links through `kubectl exec` | Not built: parents dial children, hedges dial anyone, and loss repair uses UDP. |
| Run everything in a pod, and give each client an address | Not built: each command pays for a kubectl, and `up` and `down` need a second life cycle. |
| The front end in a pod, and a forwarder that holds the local lock and socket | Chosen. Clients, the mount and the recovery are unchanged. |

A probe of the network could choose the side, but a refused connection proves only one direction. So the pod is the default.

## Measurements

Kubernetes 1.34 and containerd 1.6 on three shared cores, which also ran the API server, the kubelet, every pod and every kubectl. 64 pods,
half of them BusyBox with gzip, and half glibc without. Every read had all 64 ranks.

| | `up` (s) | `stacks` (s) | `down` (s) |
| --- | --- | --- | --- |
| First launch, with the copies (one run) | 21.9 | 0.07 | 3.8 |
| Later ones | 3.8, 3.6, 4.5 | 0.10, 0.08, 0.09 | 3.1, 3.2, 3.1 |

The kernel's quota of 200 keys for a user limits that cluster to about 100 pods. 400 hosts that were PID namespaces, through a template, took 3.8 s
and 1.7 s (one run).

The table's `down` logged in to every pod. It now skips those that have confirmed and ran no relay or front end: 0.5-0.8 s in four runs, not alternated.

## What the real systems showed, and the mocks had not

- `flux exec` buffers standard output until it exits, so no greeting arrived. The agent now writes to standard error there.
- `kubectl exec` did not exit with its command while input was unread. A failed copy thus cost the whole timeout, and lost its cause. The
  script now reports a failure as a message.
- Clients of the forwarder all had one identity, and so one `results/last`. A file in the directory now marks them as remote.
- A command in a container inherits `RANK` and has no parent, so the gateway made rank 0 ambiguous.

## Next

The first copy moves 13-30 MB a pod through the API server: 7 GB or more for 512 pods. Pods could fetch it from one another, but a shell can
only do that without authentication or encryption. A small static bootstrap program with TLS would allow a tree.

The diagnosis names pods, where an operator acts on their nodes. The query has each pod's `nodeName`, but nothing carries it to a report yet.
