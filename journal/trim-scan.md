# Trimming from a compact array

## Problem

A book at its bound trims in every block. In `BenchmarkSustainedBlocks/peak` the scan for the smallest orders was 45% of the block's processor time: it read 104 MB of slots and divided for each order.
A full block of new orders closes 133,000. Their selection and sort compared 128-bit products on one core, and took 107 ms of that block.

## Options

| Option | Verdict |
|---|---|
| Only keep the candidates between blocks | Not enough. A falling reference price empties that cache, so the slowest blocks would stay as they are. |
| 4 bytes a slot, with rounded logarithms of the price and the remainder | Not built. Orders of equal size all pass such a filter, and a trader can choose them. |
| **32 bytes a slot with the exact fields, and one threshold for each side** | Built. The threshold becomes a bound on price times remainder, so an order costs one multiplication. |

Within one coin, the order of sizes is that of the coin amounts. So each coin's candidates go through the radix sort, and only the merge of the coins compares fractions. That deleted the quickselect, and the worst case stays linear.

The array costs 32 MB for a million orders, and one more cache line for each insertion and removal. [sustained-blocks.md](sustained-blocks.md) has the gain.

## Skipping most scans

On the reference machines a signer then needed 19 ms for a block of the ordinary load in a full book, which pointed to a fixed cost. The scan still read 32 MB, so we added the cache as well.
A bitmap marks every slot that was written, and every order up to a threshold about 32,000 orders above the needed one. While each side's filter stays within the one that set the marks, a block visits only marked slots.
The filters compare raw prices and remainders, so a fork or a new catalog invalidates nothing. A falling reference price, or used-up marks, cost one scan.

In one pair of runs of 300 blocks of `peak` on a busy machine, trimming fell from 3.2 to 1.0 ms of the applying goroutine. `BenchmarkSelectSmallestOfAMillionOrders` for 500 orders fell from 5.0 to 1.2 ms on one core.
The table of sustained-blocks.md precedes this change.
