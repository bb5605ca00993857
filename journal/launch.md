# Launch and export

## Problem

A node starts only if the ledger's custody account has the genesis's authority and balances at the start block. So the
genesis cannot be finished before custody is handed to the multisig, and the handover cannot be undone. Nobody may hold
another's key at any point, and the owner key may never be online. The alternatives below were compared on paper unless
they have numbers.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How do two keys on two machines sign one entry? | The node writes a key proof and the owner signs over it. The proof is the one that `SetSigningKey` carries, so the same file serves a launch, a join and a key replacement. | One command that takes both keys: it puts the cold key on the node's machine. |
| What does an entry consent to? | A bond, an endpoint and a signing key for one custody address. | Naming only the chain: after a theft, anybody could reuse an old entry and bond its owner's tokens again. |
| When is the handover? | Inside `genesis assemble`, after a provisional genesis has passed validation and the output file has been opened. The genesis is then built again at the handover's block. A repetition finds the handover done. | A separate step, which needs a draft file format and lets the draft and the handover differ. |
| Coins in custody before the launch? | Credited to their senders. | Refusing: the address is public, so one base unit could block every launch. |
| Signing keys without ledger accounts? | `--funding-key` creates them, and the launch refuses without it. `bond` and `replace-key` create one in the same transaction. | A warning: the nodes would sign but never heartbeat, so no rotation could happen. |

Following `docs/launch.md` and `docs/operators.md` literally, with 3-second blocks, took 176 s from an empty directory through a
trade, a vote, a key replacement, a join and a leave. One random fork occurred, the withdrawal took 1 block and the audit found
no violation. The end-to-end test feeds the same code blocks to a shell, so the pages cannot drift from the product. Writing
them produced `operator status --until` and `vote --activation-in`: without those a reader has to poll and to compute a height.

## Numbers in the allocations file

With 3 decimals, `1.234` and `1,234` each have two valid readings that differ by a factor of 1,000. The field separator does
not settle it, since a comma-separated file can come from any locale. The parser uses only proof: another number in the file
that has one reading, or `--decimal-separator`.

Two sample files were rewritten in 121 ways that people and spreadsheets save them. None was misread. 97 gave the expected
totals, 22 were refused with a message that names the cause, and 2 had a cell emptied on purpose, which reads as 0. The first
version refused every exponent, because a spreadsheet saves 123456789012 as `1.23457E+11`; it now refuses one only if digits
are missing.

## Dividing the forfeited bonds

Coins left in the old custody account count as lost: the thieves can take them at any time, and the new genesis must equal the
new account's balance.

The obvious rule is one pro rata division over all claims, deposits after the freeze included. But the thieves control the old
account, so they can deposit stolen coins from a fresh address and take them again at no cost. With 100 such cycles they would
own 100/101 of the claims and get their bonds back. The ledger cannot tell these deposits from an honest trader's.

| Rule for deposits after the freeze | Thieves' share of 15,000 KAL after stealing 100 KAL's worth and cycling it 100 times |
|---|---|
| Equal to other claims | 14,851 (computed) |
| Equal, but capped at the most that they added to custody at one time | 7,500 (computed) |
| Capped, ranked last and paid at most face value (chosen) | 100 (tested) |
| Ignored | 0, and honest late depositors get nothing |

Two weaknesses remain. The cap also reduces honest late deposits that the thieves took in several rounds. And thieves who
deposit their own coins from another address *before* the theft share in the bonds like any victim.

Rounding went wrong twice, and the end-to-end test found both:

1. Each loss was converted to KAL and rounded up before it served as a weight. The bonds were 273 times the losses, which
   multiplied the error: one share was 13 base units off, and a claim of 0.001 COIN would have counted four times. Losses are
   now exact integers over the product of the prices.
2. The face value and the surplus were divided separately, so a share could be 2 units off, depending on the order of the random
   addresses. They are now divided once.

## Size

With 1,000,000 rows (a 55 MB CSV and a 169 MB genesis), on a shared machine with a load average above 100: `genesis assemble
--dry-run` took 16 s and 850 MiB, the real launch 46 s (17 s with one row, all of it waiting for blocks) and `genesis verify`
8.4 s. These run once, so they were left alone. `operator set-price` decoded the whole genesis to read the catalog, which took
7.6 s and 900 MiB on the node's own machine. It now stops before the allocations and takes 10 ms.
