# Review of the custody role and the last recovery fixes

A model that wrote none of them tested the fixes of OPS-302, OPS-400, OPS-700, OPS-701, REPLICA-12, REPLICA-14, TOOL-33, TOOL-480, TOOL-481, HANDOVER-2 and LEDGER-303.
It then wrote the fixes of ROLE-700 and NODE-400, which no other model has tested.

## What broke

| Fix | Result |
|---|---|
| OPS-302 | [ROLE-700](bugs/ROLE-700-successor-has-no-share.md), also after an upgrade from 0.5.0. Fixed. |
| TOOL-33 | A killed replica's directory of 0.5.0, as an old `--backup`, makes a restore from a complete mirror ask for `--last-height`. That stays, because its log may have held later blocks. The changelog had named only mirrors. |
| REPLICA-14 | The changelog omitted the new method `ListHeaders`. `ledgerhttp.Client` of 0.5.0 has it, so a program that embeds that is unaffected. |

## What held on real processes

| Case | Result |
|---|---|
| Two retained URLs that accept connections and never answer, while a replica is paused | Four withdrawals took 3.9 to 7.9 s, and 3.7 to 8.5 s before the fix of OPS-700 |
| A node misses a resume and 8,500 blocks, and loads a snapshot | It verified its skipped heads and became live |
| A restore with a backup of 0.5.0, from the command or a stopped replica | Succeeded |
| After ROLE-700: a spare key floods full batches beside a running exchange | Three withdrawals and three deposits were final in 5 blocks each, and the audit passed |

## The seeded test

Its default seeds fail with the fix of REPLICA-1, TOOL-6, TOOL-8, TOOL-11 or TOOL-480 removed, and with that of TOOL-481 for `ledger.json`. They do not cover a damaged `OPTIONS` file, which has a unit test.
They also missed a restore that takes a damaged segment for the archive's end, which 5 of 120 seeds found. Two of those are default seeds now.

## Changed tests

- The succession tests wait for the new delay, and assert what they did before.
- The three states of a log's tail became two, and the restore refuses both incomplete ones, so the test is stricter. TOOL-50's expected failure went with the scan that it tested.
- LEDGER-303's new test fails without its fix.

## Left open

No fix was built for these.

- **NODE-82:** A marker outside `data/` could turn an emptying after a halt into `epoch_min`. But a node that is emptied before the ledger starts has not seen the new epoch, and that is the listed case.
- **LEDGER-402:** A mirror of 0.5.0 has no checksum, and the restore already prefers any other source. Refusing it would lose a devnet's only copy.
- **LEDGER-404:** A majority that is cut off together never stalls, so nothing prompts a proposal. One that was paused could make one. That was not built, because a run showed no harm:
  a paused replica returned beside its resumed copy and produced blocks, but the nodes, which listed it first, paid 12 withdrawals in 2 s each.
- **[REPLICA-33](bugs/REPLICA-33-handover-without-approvals.md):** The same party can name its own witness.

## Not tried

REPLICA-12 and OPS-701 were only read and run through their scripts, and OPS-400 and HANDOVER-2 through their tests. A claimant was not run on real processes with three replicas, in `fast`, or under full blocks.
