# One custody account at a time

## Problem

Every address of `ledger init --priority` counted as custody for ever, and each use had its own rule: all of them had priority and owned shards, the last sender
witnessed a resume, and the last in the list bounded the time. Models that tested 699c950e showed eight failures after a relaunch, or with a spare key
([OPS-300](bugs/OPS-300-former-custody-keeps-its-role.md)).

## What the ledger cannot know

Take two histories. In one, an exchange runs, and the holder of the spare key hands that account to keys of its own. In the other, thieves keep sending
checkpoints and heartbeats, and honest operators hand the spare account to a successor. Only a replay of the exchange tells them apart, and the ledger has neither
its genesis nor, after pruning, its blocks. So a rule must trust the spare key, the former custody or the ledger's operator.

## Options

None of the rejected options was built.

| Rule | Result |
|---|---|
| The last sender, skipping a closed account | Thieves take the role with one transaction. |
| The last in the list that has an authority | `key rotate` takes the role, `--fund` reorders the list, and spare addresses must be used in order. |
| A successor waits until its predecessor is closed or silent | Thieves keep the role by sending. The spare key still takes it during an outage. |
| A successor waits for its first batch | The thieves' priority excludes that batch. |
| Both accounts share the role while both send | Thieves halve the payouts and block every resume. |
| The producer key signs each change | Sound, but the documented relaunch would leave the thieves in place. |
| **The last handover to operators, unless `--witness` names an account** | Chosen. |

The ledger's operator chose the spare key, and nobody chose the thieves. So the default trusts that key for one transaction, and `--witness` removes that trust.

## Design

- `loadCustodyAt` is the only decision. It orders the priority accounts by the height of their first authority, which no later transaction changes. The records of
  those accounts survive pruning, and a restore rebuilds them, so no stored format changes.
- Priority is mempool policy. The service calls `SetCustody` before each block, and old chains replay to the same hashes.
- An unused spare account has no priority, so thieves could exclude its handover. That one transaction goes first, and the export creates the operators' accounts after it.
- A closed exchange without a successor keeps the role. `refuses_transfers` is set before the closing payouts, which need priority, and nothing on the ledger marks `closed`.
