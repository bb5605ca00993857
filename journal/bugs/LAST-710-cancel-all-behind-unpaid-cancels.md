# LAST-710: a cancel-all waits behind cancels by id beyond the fee allowance

**Found** by a model that tested CHECK-703's fix. On geth, a key with an allowance of 100 placed 200 orders a second for 4 s, cancelled each by id 300 ms later, and then cancelled all.
With four gateways that took 20 to 34 s, and once over 60 s. With one, it had not returned after 90 s. Clients from before that fix were no faster. With the default allowance it took 8 s.

**Cause.** The cancel of a refused or unsent order has no target, so a gateway refuses it too, and it needs a no-op. Two mistakes then held those no-ops back:

- A gateway remembered only the cancel that it had admitted last. A retried cancel by id replaced the later cancel-all, so the no-ops between the two no longer counted as ahead of a cancel.
- A client's trace showed that the lane followed its first cancel by id, which changed gateway every few seconds. Whatever that gateway had refused stayed with another that had admitted it, so the lane advanced by one run in each block.

**Fix.** A gateway keeps the later of two pending cancels of a lane. Both clients send the lane to the gateway of its cancel of all markets, including what that gateway has refused for lack of funds.
Its refusal then suffices to replace an earlier cancel, which the cancel-all covers.

| Build | Gateways | The cancel-all |
|---|---|---|
| The gateway's fix alone, Go | 1 | 6 s |
| The gateway's fix alone, Go | 4 | 22 s |
| With a lane that follows its first cancel that was never refused or was admitted (dropped) | 4 | 18, 20 and 30 s |
| Both fixes, Go | 4 | 8 s in three runs on the stream, and in one over HTTP |
| Both fixes, TypeScript | 4 | 10 and 11 s |
| Both fixes, TypeScript | 1 | 8 s |

No order stayed open, and no result contradicted the history. The machine was loaded.

**Cost.** One gateway's lagging state can fail a cancel by id, or another urgent call, ahead of a cancel-all in a lane that lacks funds.

**Limits.** A cancel-all of one market does not cover the cancels of another, so only the gateway's fix applies to it. Any cancel still needs the earlier sequence numbers to be consumed.

**Tests.** `TestEarlierCancelKeepsTheNoOpsAheadOfALaterOne`, and "a lane that lacks funds moves to the node of its cancel-all..." in `testdata/client/delivery/credit.txt`, which both clients run.
