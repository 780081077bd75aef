# The launch of 160,000 nodes

## Questions for many machines

1. With the front end's loop no longer saturated, which phase of the launch is the longest, and what do the slowest machines do in it?
2. What does the first read do that a later one does not, at the front end and on the other machines?
3. Do ten launches in a row succeed?
