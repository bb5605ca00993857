# Review of the custody succession, and of two earlier reviews' fixes

A model that wrote none of them read the fixes of OPS-300 to 303, OPS-305 to 309, CORE-303 to 306, RULES-7, REPLICA-30 to 33 and TOOL-30 to 34. It ran the unchanged programs as separate
processes. Power losses were SIGKILL with cleared watermarks. The same model wrote the fixes of the finds below, and nobody else has tested those.

## What broke

The change to one custody account caused all four, and all are fixed.

| Find | What showed |
|---|---|
| [LEDGER-300](bugs/LEDGER-300-imitated-batches-exclude-transfers.md) | A filler with 50 COIN excluded every transfer while custody was inactive. |
| [LEDGER-301](bugs/LEDGER-301-export-displaces-running-successor.md) | A second export took the role from the running successor. |
| [LEDGER-302](bugs/LEDGER-302-stale-priority-metric.md) | The priority metric did not follow the role. |
| [LEDGER-303](bugs/LEDGER-303-witness-changes-the-audit.md) | `--witness` made the audit report a violation in earlier blocks. |

## What held

Each row is one run, unless it says otherwise.

| Run | Steps |
|---|---|
| A relaunch on a pruned ledger, made by the new code and by 699c950e | A power loss, a restore from a mirror and an archive, and one from an archive and a backup. Each resumed with the successor's signer, paid a withdrawal and passed an audit. |
| A relaunch under dropping forks, and under splits | `/v1/details`, polled without a pause, changed once and never failed. A power loss followed. |
| A fork that dropped the spare account's handover | The role returned. Custody then rotated a key, and resumed after a power loss. |
| One new replica and two of 699c950e | A relaunch, then six killed leaders with transactions of 210 kB. Every withdrawal took 1 block. |
| `ledger restore --from` with two empty replicas | Before and after the launch |
| A devnet of 699c950e | Resumed twice from its directory without watermarks, and passed an audit each time |
| Scenarios with 25 nodes | `ledger-failover`, `signer-rotation-forks` and `refund-storm-no-priority` had no violation. |
| The finds' own scripts | All passed, except that those of OPS-303 and REPLICA-31 were not run. |

## Changed tests

`TestFormerCustodyCannotReturnUnlessItIsTheWitness` is stricter than `TestOnlyThePriorityAccountThatSentLastReports`, which asserted the rule that let thieves become the witness.
It keeps the check of `--witness`, and adds the priority and an attempt to return. The spare account of `startSignedLedger` had to lose its genesis authority to be handed over.

## Not tried

- A lost page cache (OPS-303), TypeScript (REPLICA-31), memos below `--disk-reserve`, and a mirror's choice of keys were only read.
- By reading, `genesis assemble` can take the role from an exchange that refuses transfers but has not finished its closing payouts. That was later shown and fixed as [LEDGER-304](bugs/LEDGER-304-assemble-displaces-closing-exchange.md).
- By reading, a spare address that was handed over under 699c950e but never started takes the role when the ledger is upgraded, unless `--witness` names the running exchange.
- The run with mixed replicas did not measure whether the nodes used shards.
