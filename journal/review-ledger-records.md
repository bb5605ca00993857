# An independent test of the recorded height and the last recovery fixes

A model that wrote none of these fixes read them, and ran real processes on one machine. Two of them had caused a new bug, and both are fixed.

| Fix | What was tried | Result |
|---|---|---|
| TOOL-33, TOOL-50 | 30 kills of a mirror at random times, with 50 ms blocks and forks in 20%, and 8 copies while it ran, each followed by a restore | No healthy directory was refused. |
| | Directories of 0.5.0, of this release, and of each after the other, stopped or killed, with and without a flipped bit | [A regression](bugs/TOOL-33-restore-ignores-emptied-backup.md#the-third-fixs-regression): where 0.5.0 had written last, the restore omitted blocks with status 0. |
| | Every sync of `chain/height` delayed by 3 s on all three replicas | 24 blocks in 6 s, as without the delay. No block waits for that sync. |
| | A killed replica and mirror of each of the five releases, restored before and after an upgrade | All restored. Only those before the upgrade warned. |
| | A damaged `chain/height` on one of three replicas | It served again at its next start. |
| REPLICA-14 | A node without a ledger link, 2,300 blocks behind, after a resume that lost nothing | An elected one caught up. [A regression](bugs/REPLICA-14-restarted-node-misses-loss.md): an unelected one never did. |
| REPLICA-34 | Two of three replicas recovered from before the launch, with stopped nodes | They waited. The script of REPLICA-13 [needs the flag](bugs/REPLICA-34-recovery-before-launch.md#why-no-rule-passes-the-unchanged-script-of-replica-13). |
| LEDGER-400 | Three removed addresses used again, by `move` and by `add` | Each new replica served. |
| REPLICA-7 | A removal through the removed replica, twice | The first succeeded, and the second exited with 1 at once. |

## The changed tests

Each test that nobody had seen fail did fail with its fix removed: the five of `recorded_height_test.go`, both tests of a ledger before its launch, and the one of a mirror's attachment.

- Deleting the tests of the log's scan and of a damaged record hid the first regression. They are back.
- `TestLedgerBeforeItsLaunchResumesAfterARecovery` had required the bug, and is stricter now.
- The expected failure of REPLICA-14 became a test with a reachable ledger, so nothing covered a node without an answer. One does now.
- The expected failures of TOOL-33 and LEDGER-402 imitate an earlier release correctly.

## Left open, by reasoning only

- **OPS-302:** [The two histories](ledger-custody-succession.md#what-the-ledger-cannot-know) hold. Only `--witness` tells the ledger whom its operator trusts.
- **LEDGER-404:** Two resumes without a trace of each other have the same inputs, except for the clock and random numbers. A random epoch would make the later one lower half of the time,
  and the 18 bits of an epoch would hold 30 years only in steps of an hour. The running replica that makes no proposal was not attempted.

## Not tried

Power losses and pruned directories for the record. A mirror that was killed on a full disk restored, but none of its writes had failed yet. LEDGER-402, LEDGER-403 and TOOL-400 were only read and run through their tests.
