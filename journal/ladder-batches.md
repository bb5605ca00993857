# Placing a ladder's side at once

## Problem

A replaced quote cost about 0.65 µs on one core, in a flat profile. Much of it repeated work for one account: five lookups of a balance, four divisions for the limit,
and two prefetches of an account that was already in the cache.

## Options

| Option | Verdict |
|---|---|
| Update the indexes on other cores, as mass closures do | Not built. Each ladder reads the indexes that the previous one wrote, so the cores would exchange their cache lines every 30 µs. |
| Derive the events from the undo log after the block | Not built. It would move 7% of the time, and the standing quotes read the events during the block. |
| **Check the sum of a side's quotes once** | Built. Each bound on held funds is monotonic, so if the sum fits and the best quote takes nothing, each quote rests. Crossing quotes take the ordinary path first, and the check starts behind them. If it fails, all take that path, as does any invalid one. |

With it, consecutive closures from one balance release their sum, the search for an old order's quote starts at the previous result, and the prefetches load the empty slots that the quotes will take.
These were timed together; [sustained-blocks.md](sustained-blocks.md) has the gain. The reference model of the property tests still places each quote by itself.
