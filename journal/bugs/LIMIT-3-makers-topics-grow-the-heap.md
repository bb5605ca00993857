# LIMIT-3: makers' topics grow a gateway's heap, and its page faults delay every client

**Found by:** A model that tested 699c950e. Another profiled it after [the first fixes](LIMIT-2-resumed-topic-blocks-gateway.md).

**How it showed:** With five makers' topics at 400,000 quotes a second, another client's topic `blocks` ended with `behind`.

**Cause:** Both the product and the machine. Rendering takes 0.9 of a core, so the makers' subscriptions fall behind and are evicted, as intended. But:

- The timer of the next ping kept an evicted subscriber's queue alive for up to 30 s, outside the memory budget. A heap profile had 650 MB of unsent records, and 1.6 GB once the streams were paced.
- Copying an account's records grew a list, which allocated five times its size on the block feed's goroutine: 14 of the gateway's 31 GB.
- Only four such blocks, or one second, could wait for the history.

On the test's virtual machine a new huge page can take over 20 ms. A growing heap then keeps both cores in the kernel for 75 to 85% of the time.

**Fix:** An ended subscriber drops its queue, the copy is one allocation, and ten such blocks can wait for a gateway's history.

**Cost:** A gateway whose history is behind holds up to 240 MB more.

**Runs:** A gateway with two cores, on a shared machine.

| Code | Runs | Resident memory | Verdicts |
|---|---|---|---|
| Before | 1 | 2.8 GiB and rising | Failed |
| A rate of bytes and one allocation | 2 | 2.7 and 3.6 GiB | Both failed |
| Also no queue after the end | 2 | 2.3 GiB | Both failed, with a load average of up to 400 |
| Final | 7 | 2.1 GiB | 4 passed |
| Later, with the prefault, on a busy machine | 3 | Not sampled | 1 passed. At 200,000 quotes a second, two more runs had an update over 4 s late. |
| Final, with an address for each maker | 4 | 2.1 GiB | 1 passed |
| Final, without subscribers | 6 | 1.7 GiB | Five had no failure. One failed in the same way: 7 of 60 reads, and an update 6.6 s late. |

**What remains:** In the five failed runs of the final code that were sampled, the gateway fell behind in the first 14 s, while its heap grew and the kernel took most of its time. After that it was at most 4 blocks behind.
So the machine alone can fail the script, but it does so more often with subscribers, and their larger heap may not be the whole reason. The block feed still copies the records of each subscribed account, and the
unsent copies take up to 250 MB. Referring to the block instead would let one small update keep a large block alive, so that needs another way to count memory.

**Test:** `TestEndedSubscriberKeepsNoUnsentUpdate`, `TestOwnerIndexCopiesTheSelectedRecordsOnce`, `TestGatewayKeepsTheLargeBlocksThatWaitForItsHistory`, and `TestExpectedFailureBlockFeedCopiesNoRecordsForASubscriber`.
