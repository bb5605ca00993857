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

Only the two that say so were built. [The last section](#sharing-while-the-role-is-contested) softens the chosen one.

| Rule | Result |
|---|---|
| The last sender, skipping a closed account | Thieves take the role with one transaction. |
| The last in the list that has an authority | `key rotate` takes the role, `--fund` reorders the list, and spare addresses must be used in order. |
| A successor waits until its predecessor is closed or silent | Thieves keep the role by sending. The spare key still takes it during an outage. |
| A successor waits for its first batch | The thieves' priority excludes that batch. |
| Both accounts share the role while both send | Thieves halve the payouts and block every resume. |
| The producer key signs each change | Sound, but the documented relaunch would leave the thieves in place. |
| The last handover to operators, unless `--witness` names an account | Built first. The spare key took the role from a running exchange with one transaction ([OPS-302](bugs/OPS-302-spare-key-takes-the-role.md)). |
| The predecessor can reclaim the role by sending | The spare key's priority excludes that transaction, and thieves can return. |
| A seat of the predecessor consents | The spare key and one operator suffice, and a theft can involve every seat. |
| A transaction without an anchor marks a theft | Thieves add an anchor. |
| **A successor waits until its predecessor is closed and empty, or has been silent for the day after the handover; otherwise `--witness`** | Chosen. |

The first choice trusted the spare key, because the ledger's operator chose it. But that key is exposed for the exchange's whole life, and strikes without notice.
Thieves keep the role only at a relaunch, which is planned, and whose export [requires the remedy](bugs/OPS-300-former-custody-keeps-its-role.md#the-export-requires-the-witness). So the ledger's operator now decides the one case that the chain cannot.

The day counts from the handover. Silence before it would let the spare key wait for an outage and act at its end, and would let a waiting account overtake a later successor.
Each spare address therefore has one attempt, in public.

## Design

- `loadCustodyAt` is the only decision. It orders the priority accounts by the height of their first authority, which no later transaction changes. The records of
  those accounts survive pruning, and a restore rebuilds them, so no stored format changes.
- Priority is mempool policy. The service calls `SetCustody` before each block, and old chains replay to the same hashes.
- An unused spare account has no priority, so thieves could exclude its handover. That one transaction goes first, and the export creates the operators' accounts after it.
- `replacesCustody` reads the predecessor's records at the handover and a day later. `--witness` cannot be recorded that way, so [LEDGER-303](bugs/LEDGER-303-witness-changes-the-audit.md) remains.
- A predecessor's later closing gives a claimant nothing, so [OPS-800](bugs/OPS-800-closed-exchange-regains-the-role.md) needs `--witness`. Two rules that counted it lost a final block, and were undone.
- A closed exchange without a successor keeps the role. `refuses_transfers` is set before the closing payouts, which need priority, and nothing on the ledger marks `closed`.

## Sharing while the role is contested

The chosen rule gave everything to one side, so the relaunch that 0.5.0 documents failed even with silent thieves ([ROLE-700](bugs/ROLE-700-successor-has-no-share.md)).
Any exclusive rule fails one of the two histories. But a power that can be divided needs no decision, so the loser of that rule is now a claimant.

| Power | Choice | Rejected, by reasoning |
|---|---|---|
| Transfer slots | The active accounts alternate by height. | Half of each block: a batch has up to 500 transfers and is indivisible. Passing on an unused block: the hostile side would exclude the other's deposits. |
| Bytes | The first account gets at most half. | No cap: a spare key would exclude the heartbeats of an exchange that is stalled, and so counts as idle. |
| A resume | Custody alone, so thieves have a veto until `--witness` is set. | Both thresholds: a spare key has a veto too. Either threshold: built, and [it lost final blocks](bugs/SHARE-701-spare-key-confirms-a-backup.md). |
| Shards, time, a producer key | Custody alone. | Sharing them gives a spare key new ways to delay blocks, and the ledger's operator attends a handover anyway. |

The price is paid to the holder of a leaked spare key, after a public handover that raises an alert. It can halve the transfer slots. In 0.5.0 one transaction gave it all slots, and the sole say in a resume at any age.
