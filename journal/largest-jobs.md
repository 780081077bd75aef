# The largest jobs, on many machines

## Questions

One machine has at most 32,768 PIDs and 128 GiB, so it can't answer these:

1. How far from its floor is a read of all threads of the training job on 32,768 hosts, and how large does the front end grow?
2. Does the diagnosis name the one lagging host among those within 10 s, launch included?
3. At 160,000 nodes, how far from the floor are a read and the first read, and where does the time go?
4. There, how long does the read take during which a machine is lost, and do later reads recover?

Machines with four cores were [too noisy](packet-loss.md) for the last two. So these runs use 32 machines with eight cores, and one for the front end and the client.
