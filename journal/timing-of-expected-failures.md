# Scripts whose required verdict depended on timing

**Problem.** `known2_partition_under_filler.py --small-blocks` must pass, and failed once in CI on an overloaded host. Its first six payouts took 5, 5, 4, 4, 3 and 3 blocks, and the rest 2.
Beside 60 busy loops on 4 cores it failed again, with five payouts of 3 blocks. The ledger made a block every 3 s, while a starved signer needed up to 3.7 s to assemble one. So the script measured the host.

## KNOWN-2

| Option | Result |
|---|---|
| Accept either verdict | Rejected: the case holds the only bound that an operator can choose. |
| Lengthen an interval by the time that the processes waited for a core | Not built. That misses a host's stolen time and slow page faults. |
| Step the ledger once the signers have answered | Not enough. Blocks of 4 MiB then also take 2 blocks, so the case would no longer test the links. |
| The same, and count each replica's bytes | Chosen, as `--stepped`. No replica may send more for one block than its link carries in 3 s, which is 37.5 MB. |

| `--stepped` | Latency in blocks | Most bytes of a replica for one block | Verdict |
|---|---|---|---|
| 1 MiB | 2 | 13 MB | Pass |
| 1 MiB, beside 60 busy loops | 2 | 21 MB | Pass |
| 1 MiB, beside 70 loops and six other scripts | 2 | 24 MB | Pass |
| 4 MiB | 2 | 74 MB | Fail, as it must |

A block waits at most 30 s, so work that needs a third block still fails the case. A timer that is too long by less than that no longer does. The [simulation](../docs/simulation.md) checks those on its own clock.

## The other cases

Each ran beside 40 to 70 busy loops and other scripts on 4 cores, once unless it says otherwise.

| Case | Required | Result | Change |
|---|---|---|---|
| KNOWN-10 `--all-packets` | Fail | It **passed** in one of two runs, with a block after 2.9 s. We suppose that the starved leader's keepalives were late. | Either verdict is accepted. `TestExpectedFailureDatagramsDelayNoFailoverFromAnUnreachableLeader` requires the cause on a simulated clock. |
| KNOWN-3 with throttled signers | Fail | 41 blocks, so one block from a pass. The throttle depends on the script's own scheduling. | `--trigger late` replaces it. It steps the ledger, and keeps four signers paused until the block after the eviction. The refunds then need at least 41 blocks. |
| KNOWN-2 with 4 MiB | Fail | 10 blocks instead of 2 | None: load only adds blocks. |
| LEDGER-26, and with `--many` | Pass; fail | A lag of 0 blocks; of 12, against a limit of 2 | None |
| NODE-401 `--signers` | Pass | At most 2.3 s. Two blocks must exceed 4.5 s to fail it. | None |
| KNOWN-4's reboot | Pass | 15 s of 60, and 65 s of 120 | None |
| KNOWN-15 `--one-link`, CORE-33, NODE-82 `--moved-ledger` | Pass | Passed | None |

The first version of `--trigger late` paused three signers, and passed in 3 of 11 runs. In the one that we traced, one of them had been suspended before the eviction, so the other seven had the threshold.
That can happen to the throttled signers too.

The last four rows still have limits in seconds, so a host that stops for long enough can fail them. The remaining cases were not run under load.

## Review

Another model reviewed the three replacements. Each old case depended on the host's load, so it was wrong. None of the new ones was quite as strict.

| Case | What it had lost | Change | Still lost |
|---|---|---|---|
| KNOWN-2 | A timer that fits an interval alone, but not after the block's transfer | `TestPartitionWithSlowBlockTransfersCostsOneBlock` gives the transfer 35% of the interval, on a simulated clock. With `collectionPercent` at 70 it fails, and `TestAnySplitOfThePeerLinksCostsOneBlock` passes. | A delay below 30 s outside the controller and the delivery engine, as in HTTP retries or the replicas' scheduler, and the processor time of a block |
| KNOWN-10 | The test forged the leader's datagrams, so it would have missed a fix in the leader. | The leader's own code now sends them. With its congestion detection disabled, the test reports the bug as fixed, which the earlier one did not. | A fix in how real interfaces are sampled. A set-up error of the script now skips it. |
| KNOWN-3 | No control showed that the stepping alone meets the deadline. | None. A copy without the late block took 40 blocks, in one run. | That real signers which stay throttled pay all refunds within 120 blocks. `TestStormWhileSignersBecomeSlowCostsTwoBlocks` covers slow signers on a simulated clock. |
