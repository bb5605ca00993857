# KNOWN-4: restored and rebooted replicas replaced final blocks

**Found** in the journal: six blocks were signed twice before the nodes' headers stopped the leaders.

**Cause.** The first block followed the election at once, and nodes show their headers only after some seconds without a block.

**Fix.** A confirmation that relies on disks alone is noted in the watermark until the next block. A new leader that finds that note on any replica waits 10 s before a timed block. One node can then stop it.

A signer that came later than that still lost its block. So nodes now sign the request with their heads, and the leader also waits for every key of the priority accounts, up to 60 s.
Followers do not see those requests, and withhold their chain until the first block or the timeout. A recovery that accepts a loss awaits nobody, and neither does a devnet.

**Cost.** 10 s without blocks after a majority has rebooted, after `ledger recover`, and at the first start of several replicas. It is 60 s if a signer is down,
has no heads or no ledger link, or runs c6e7c95 or earlier. Each new leader starts the wait again. Seconds from the start of three rebooted replicas to a new final block, in one run each:

| Signers | b2e4ccc | With the wait for signers |
|---|---|---|
| All four | 14.2 | 14.6, and 14.1 behind a mirror |
| Three of four | 13.6 | 63.5 |

**Tests.** `TestLeaderWaitsForHeadsOnlyAfterAMajorityHasRebooted` and `TestNodesCanStopARecoveredLedgerOnlyUntilTheLossIsAccepted`. On real processes, `known4_surviving_signer.py` passes, and fails without
its signer. `known4_majority_rollback.py` has no node and stays an expected failure. Its wait grew from 15 to 60 s, because the new 10 s could hide the replacement.

The wait for signers has `TestLastSignerStopsARestoredLedgerAfterTheHeadCheckDuration`, `TestRestoredLedgerResumesWithEverySignerOrAtTheTimeout` and
`TestRebootedReplicasWithholdTheirChainUntilTheSignersHaveShownTheirHeads`. `known4_surviving_signer.py --late` pauses the signer for 30 s, and fails at b2e4ccc. `known4_reboot_delay.py` measures the cost.

**Other options.** The bug remains if no node reaches the ledger in that time: restored disks equal an honest earlier state. Requiring a node's answer would keep a ledger without running nodes from resuming after a power loss.
A threshold of signers would end the wait sooner, but the one that knows the block may be outside it. An old head alone still gives 10 s, or one dead signer would add a minute to every short outage.

The keys of an abandoned custody account are awaited too: see [LEDGER-232](LEDGER-232-reboot-awaits-abandoned-keys.md).

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and that entry says what remains.
