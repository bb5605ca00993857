# Trimming from a compact array

## Problem

A book at its bound trims in every block. In `BenchmarkSustainedBlocks/peak` the scan for the smallest orders was 45% of the block's processor time: it read 104 MB of slots and divided for each order.
A full block of new orders closes 133,000. Their selection and sort compared 128-bit products on one core, and took 107 ms of that block.

## Options

| Option | Verdict |
|---|---|
| Keep the candidates between blocks | Not built. Each new reference price empties that cache, so the slowest blocks would stay as they are. |
| 4 bytes a slot, with rounded logarithms of the price and the remainder | Not built. Orders of equal size all pass such a filter, and a trader can choose them. |
| **32 bytes a slot with the exact fields, and one threshold for each side** | Built. The threshold becomes a bound on price times remainder, so an order costs one multiplication. |

Within one coin, the order of sizes is that of the coin amounts. So each coin's candidates go through the radix sort, and only the merge of the coins compares fractions. That deleted the quickselect, and the worst case stays linear.

The array costs 32 MB for a million orders, and one more cache line for each insertion and removal. [sustained-blocks.md](sustained-blocks.md) has the gain.
