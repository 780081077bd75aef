# How an operation survives a relay

## Problem

A dead or hung relay must cost no member, also when the next choice of route is dead too, and when half of all
relays are.

## Options

| option | survives | cost when healthy |
| --- | --- | --- |
| Each child holds a link to a standby parent | One failure; a second waits for a repair | Twice the links and heartbeats |
| **Parents dial children, and bypass a failed relay** | Any set of relays, down to a flat tree | One listening port a daemon |

Only the second was built. A TLS handshake costs about 0.15 ms a side, so dialing 32 grandchildren on demand is far
below a read's own time, and a standby link would buy nothing that could be measured. A node also needs no
knowledge of the tree, and repair becomes a pure function of the roster (`src/protocol/overlay/tree_plan.h`).

Relays send what they have merged every 100 ms. That one mechanism is the progress signal for hedging, keeps a
slow node from costing its siblings, and lets the front end fetch contents while it waits.

## What it cost

- The cheap handshake was a wrong guess under overload: false hedges opened thousands of links, which caused more
  hedges. See [hedge-rate.md](hedge-rate.md).
- A parent redials a dead daemon's port, which the kernel may have given to another program. A ClientHello broke
  an `mpiexec` that way, so daemons now listen below the ephemeral range.
- Hosts must accept connections from the front end's host, not only make them.
- A relay that was cut off in one direction suspected its healthy children
  ([deterministic-simulator.md](deterministic-simulator.md)).

## A killed relay at 16,000 nodes

The worst of four operations, in ms, with one value for each run on 32 cores. The target for the first column is 110.

| commit | killed during the operation | killed while it holds replies |
| --- | --- | --- |
| 0965db2 | 121, 102, 102 | 156, 152, 149 |
| 9ecf531, alternating with it | 116, 97, 107 | 179, 373, 241 |
| 0997b11, on another machine, whose host disturbed the first two runs | 210, 156, 117 | 168, 142, 150 |

The slow values of the second row did not recur in the third, and their cause was not found. No other design was built for this target.
