# Where the time of the main job goes

## Questions

One machine can't run 160,000 node servers, and has no slow or lost machines. So these runs use 32 machines of 8 cores, and one more
for the front end and the client:

1. How far from the limit is an open plus read at 16,000 and 160,000 nodes, and in which phase is the time spent?
2. Are the machines busy or waiting, and why are the last ones last?
3. What do the launch, 16 readers, a cut-off machine and a paused machine cost?
