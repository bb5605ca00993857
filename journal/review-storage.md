# Review of the fixes of damaged storage and of the custody succession

A model that wrote none of them read the fixes of TOOL-33, TOOL-400, LEDGER-270 and LEDGER-300 to 304, and ran the unchanged programs as separate processes on 4 shared CPUs.

## What broke

The fix of TOOL-33 caused [TOOL-50](bugs/TOOL-50-imitated-log-trailer.md), a false report of damage. The same model fixed it except for a half-written chunk, and nobody else has tested that fix.

## What held

Each row is one run, with the fix of TOOL-50.

| Test | Result |
|---|---|
| Three replicas and two mirrors stored 282 blocks, 1.2 to 1.4 GB each, with 8 kills of a replica | No report of corruption. Every third block had one hash on all five. |
| Restores from one of those mirrors after 6 kills and 2 stops under load, with reused logs | Each had every block that the mirror had served. A stopped mirror drew no warning about its log. |
| A restore from a killed mirror of 699c950e, with only `--dir` and `--from` | Three replicas resumed. |
| `genesis assemble` on the spare address after a closing with trades, fees and an open order | Custody held no coin, and the command succeeded. |
| The fixes' own scripts (LEDGER-300 only for a closed exchange) | All passed. |

A restore of 240 MB took 1.37 to 1.50 s of user time, and 1.19 to 1.31 s with 699c950e (four runs each). The causes were not separated; the second checksum, the log's scan and the last flush are new.
By reading, Pebble 2.1.7 reads several blocks of a table at once only to copy or rewrite the table, which the ledger never does.

## Changed tests

- TOOL-33's expected failure has a new name and the same body.
- LEDGER-270's expected failure became a regression test. Its value grew from 4 to 16 KiB, so smaller blocks are still searched.
- OPS-260's expected failure was deleted as unreliable, and nothing replaces it.

## Not tried

A real power loss, the block rate against 699c950e, new cases for LEDGER-300 to 303, `EDQUOT`, and the race detector.
