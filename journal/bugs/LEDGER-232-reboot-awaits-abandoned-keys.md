# LEDGER-232: after a relaunch, each reboot waits 60 s

**Found** by a model that checked the wait for signers of [KNOWN-4](KNOWN-4-majority-rollback.md), which introduced it. With a second priority account whose only key ran no node, blocks resumed after 62.9 s,
against 13.0 s before that account had an authority (one run each on real processes, without a real relaunch).

**Cause.** After a majority's reboot or a recovery, the leader awaits the keys of every priority account. A relaunch leaves the old custody account among them.

**Fix.** None was built. The ledger does not know which account is abandoned, and a wrong guess would skip signers that know a lost block.

**Test.** `TestExpectedFailureRebootAwaitsNoKeyOfAnAbandonedPriorityAccount`.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.
