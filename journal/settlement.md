# Signing at the head or at finality

## Problem

A block is final two blocks after it is produced. Signing a payout before that risks paying for a cause that a fork
removes. Waiting costs two blocks on every payout, and P2 has none to spare: 40 blocks hold exactly 20,000 transfers.

## Options

Both are one code path; `wait_for_finality` only moves the height from which a batch is signed.

Method: `kaldera scenario run steady --nodes N [--wait-for-finality]`, real processes, 3-second blocks, 201 blocks,
4 forks, 192 withdrawals. With 25 and with 100 nodes the figures were identical, and no run had a violation.

| Signing | All withdrawals: p50, p99, max (blocks) | Those that no fork touched |
|---|---|---|
| At the head, with anchors | 1, 2, 3 | 185, all in 1 block |
| At finality | 3, 3, 3 | 178, all in 3 blocks |

Signing at the head was never slower, even across forks. Its worst case is a fork of depth 2 that replaces the cause's
block: the cause lands at the bottom of a three-block branch, and the batch can only be signed at that branch's tip.

## Choice

The head. Its safety rests on two ledger rules, and the simulation shows that each is needed: with the anchor or the
sequence check removed, the audit finds wrong payments (`simulation.md`). Waiting stays as a setting for ledgers without
anchors.

## Baseline

Speed is compared with the tag `baseline`, commit `6d377f4`: the first that settled blocks end to end on real processes and
also had the README, the CI script and the tests of the audit. The table above was measured at `10871c8`, and repeated on
separate 8-core machines at `0ed9621` and `6d377f4`.
