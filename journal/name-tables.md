# Name tables and folding

## Problem

At each open the front end gets one run of names from each of 16,000 nodes. It must find duplicate and missing
names, and at each read print every class as a sorted range list. With cyclic placement the sorted order is not
the index order. 512,000 ranks scattered over 40 classes print as about 3.4 MB.

All figures are medians of 15 runs of a micro-benchmark on one core of a shared AMD EPYC virtual machine, g++ 12
`-O3`. Other load on the machine moved them by up to 1.5x.

## Representation

A permutation with one entry for each name was rejected on paper: it costs by members at every open. The table
instead reads adjacent runs as a matrix, whose rows are spans of consecutive numbers with a constant index stride.
Block placement gives one span for each digit count, and cyclic placement about 32 more.

Time to build the table, find duplicates and missing names, and print all names:

| placement on 16,000 nodes | 512,000 names | 2,048,000 names |
| --- | --- | --- |
| block | 0.25 ms | 0.25 ms |
| cyclic | 0.23 ms | 0.21 ms |
| uneven blocks | 0.24 ms | 0.26 ms |
| block, nodes in random order | 1.1 ms | 1.2 ms |
| cyclic, nodes in random order | 72 ms | 267 ms |

The last row is the weak case: no two adjacent runs combine, so each name is a span. A roster in the order of the
job's host list avoids it.

16,000 host names that do not fold take 0.7 ms to index when they arrive sorted and 3.3 to 5.0 ms when they do
not, and 0.6 to 1.0 ms to print.

## Folding a scattered partition

512,000 ranks, 40 classes with Zipf frequencies, block placement:

| version | time |
| --- | --- |
| Find each run of equal labels and append it to its class's text | 8.7 ms |
| Batches of 4,096 labels without label-dependent branches, written to a scratch buffer | 4.4 to 4.9 ms |
| Also convert to decimal once for ten ranks, and increment the last digit in a register | 2.3 to 2.6 ms |

A wrong guess: that page faults in the output dominated. Raising malloc's trim and mmap thresholds gained
nothing measurable; `perf annotate` put over half of the loop in the decimal conversion.

Cyclic placement takes 2.8 ms, and 2,048,000 ranks 11 to 14 ms. Blocks in random node order take 7.1 ms, because
a span of 32 names is too short for a batch. Contiguous classes given as label runs take 4 us.

## What the property tests found

Skipping duplicate names while printing lost names. Overlapping spans are visited one after the other, so a
label's numbers are then not ascending, and a lower number is not always a duplicate. Printing now keeps
duplicates, and `fold_names` removes them first.
