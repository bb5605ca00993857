# Restoring the ledger from a mirror

## Problem

A mirror held every block, but no command made a replica from it. The documented alternative, an older backup with `--abandon-lost-blocks`, erased 31 paid withdrawals that the mirror had (RESTORE-1).
Blocks alone are not enough: block 0 is empty, and only its parent hash commits to the initial accounts. A replica overwrites that state with its next snapshot.

## Options

| Option | Result |
|---|---|
| Replay the mirror's blocks onto a backup | Needs a backup, and the target was a restore from the key and a mirror alone. It survives as `--backup`. |
| The mirror copies a recent snapshot | No header commits to a snapshot, so a mirror could not verify it before the disaster. It also lacks custody's account at earlier heights, which nodes query. |
| `ledger init` stores the genesis state | No existing ledger has that file. |
| Replicas derive the genesis state, and mirrors copy it | Chosen. It is constant and verifiable, and one path serves new and old ledgers. |

The derivation subtracts every transfer from a snapshot's balances, and takes the initial authorities from the manifest. One fact is not recorded: how many accounts the genesis had.
Accounts that blocks created are empty after the subtraction and end the list in the order of their first receipts, but empty accounts at the end of the genesis can look the same.
So the derivation tries each possible count against block 0's hash, which is normally one attempt.

A restore executes every block, which rebuilds the history of the accounts with an authority. The replica gets no watermark, so the ledger resumes only on the signers' reports.
A mirror that was behind therefore cannot replace a block that the signers have.

## Limits

- The list of past forks, the holds and the faucet's key are not in blocks. After a restore, the audit cannot name an earlier fork as the cause of a late refund.
- The attachment is outside block 0's hash, so the restore trusts the mirror's copy.

## Independent test

On launched networks under withdrawals, a killed mirror restored one and three replicas, also during splits and beside the machine's old watermarks. Each ledger resumed in 11 to 13 s,
balances matched the withdrawals, and the audit was clean. A running mirror is refused. One that was behind or on an orphan was blocked by the nodes.

A restore that ended between the chain and the manifest could neither be repeated nor run. The file `restoring` now permits the repetition.
