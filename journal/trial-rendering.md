# A large result with a stuck member

## Problem

A node with a stuck rank responds at its deadline, 0.4 s before the rendering must have ended. 512,000 distinct stacks take 0.2-0.9 s to render, so the
read could be partial without any data. 0.4.0 had ended the wait early by a fixed estimate, which cost a member that responded after 4.1 s although
`concat` renders in 0.2 s ([admission.md](admission.md#rendering)). Both cases must work.

## Options

| option | why not, or result |
| --- | --- |
| Render a copy while only stragglers remain, and keep it as a fallback | Not built. One such result takes 130-185 MiB of a budget of 176, so the copy does not fit where it is needed. The fallback would also lack the stuck rank's neighbors. |
| Render early, and patch the output with the late states | Not built. A late member changes the counts along a path of the tree, the indexes of its JSON nodes, and which function IDs other classes need. |
| Render only as the client reads | Not built. The size needs the sort, the folding and the escaping, which are most of the time. |
| **Time a trial rendering that keeps no output, and end the wait as late as that allows** | Chosen. |

The trial starts after a quarter of the timeout, once all contents so far have arrived, so a read without a straggler never has one. States that arrive
meanwhile wait, and the last one cancels it. After a third of the remaining time it is canceled too, and the wait ends at once. An `ExpiryOperation` then
makes the awaited nodes respond with their other members.

`stragglers=skip` uses the same request, with a limit of 0.4 s without a finished member on the node. It is sent only when no response has arrived for 0.1 s.
A field in the read's request would have saved that message, but not the mechanism, which the rendering needs anyway. A wait for symbols is no stuck member, and goes on.

## Result

512,000 distinct stacks on 128 nodes, one rank stuck, the default timeout, on four cores of a loaded machine. One run each: members in the result, and seconds for the open and the first read call.

| filter, stacks | fc02d378 | with the trial |
| --- | --- | --- |
| `classes`, two frames | 511,999; 4.95 | 511,999; 4.61 |
| `tree`, two frames | 511,999; 5.13 | 511,999; 4.65 |
| `threads`, two frames | 0; 5.19 | 511,999; 4.88 |
| `classes`, 4 KB, beyond `max_bytes` | 17,183; 5.00 | 17,183; 5.33 |
| `tree`, 4 KB | 511,999; 5.23 | 511,999; 4.76 |

A rendering that is more than half as slow again as its trial, or slower by 0.25 s if that is more, is still late, and has no data.
