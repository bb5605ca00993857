# LEDGER-60: a replica of c6e7c95 confirmed one on its former machine

**Found** by a model that followed a tester's lead on `countConfirmed`. Of three replicas, one ran c6e7c95, before its upgrade or after a rollback.
An upgraded one moved, and made blocks final while the old one was down. The third was lost, and the moved one started on its former machine.
It elected the old one, which has no head check, and a final block was replaced beside four running signers (3 of 3 runs).

**Cause.** The fix of KNOWN-5 counted the answer of a replica that ignores announcements, and read its omitted incarnations as zero.

**Fix.** Such a replica has still applied the barrier of the move. So if it has published an entry that a starting replica lacks, that one needs
a majority that knows incarnations, or a new barrier. A replica knows them once it has applied an entry or begun an incarnation since its upgrade.

**Cost.** During an upgrade, a restart can commit one empty entry. If an upgraded replica has missed blocks and the only other one that runs is old,
the ledger waits for the third or for `ledger recover`. The watermark and the replicas' status have one more field.
Upgrades of three replicas with none or one down, and of five with one or two down, needed no operator.

**Tests.** `TestOlderReleaseThatIsAheadConfirmsNoWatermarkWithoutABarrier` and `TestStatusReportsAnAppliedEntryAfterARestart`.

**Other options.** A flag for the binary's version failed on real processes: the old replica was upgraded during the outage, and a block was replaced.
Trusting a status that names a leader admitted the replica beside a leader without a majority. Counting no old replica would stop every upgrade while one replica is down.

**Limits.** The binary of c6e7c95 asks nobody, but it exits on a directory that an upgraded replica has opened, because of `instance_id` (4 of 4 runs exited).
With a directory from before the upgrade, that is KNOWN-5 in that release. A move that is confirmed by adoption is LEDGER-84.
