# NCCL's status query only on request

## Problem

Up to 0.5.0, each read of rank 0's `communication` sent `verbose status` to NCCL's RAS service, and so did each diagnosis of a stall. The query
reaches every process of the job. A model that read NCCL's source found that it can crash them. These lines of NVIDIA/nccl confirm it; no crash was reproduced here.

| release | fault |
| --- | --- |
| v2.26.2-1 | `bootstrapInit` registers the communicator with RAS (`src/bootstrap.cc:741`), before `src/init.cc:707` allocates `peerInfo`. A query dereferences it (`src/ras/collectives.cc:627,656`). |
| v2.32.7-1 | A guard skips a communicator without `peerInfoValid`, but the second loop does not advance `commIdx`, so the later records stay zero. `src/ras/client_support.cc:1443` computes an array index from the leading zeros of that status of 0. |

A hang during the creation of a communicator is exactly when a user runs `tgfs diagnose`.

## Options

| option | outcome |
| --- | --- |
| Query only safe releases | The newest release has the fault too, and only the response names the release. |
| Query only if no stack is in NCCL's initialization | A rank can enter it between the two reads, and unread ranks are unknown. |
| Read NCCL's counters from memory | `ncclComm` has no stable layout, and its builds have no debug information. |
| **An unlisted file, behind an option** | Chosen, as for `gpu_stack`. A credential needs `--allow control` for it. |

## Cost

PyTorch's counters come from memory, so its jobs keep their lagging rank. A JAX job, or one that calls NCCL itself, has no suspect by default if all ranks
wait in one line. The summary then names the option.
