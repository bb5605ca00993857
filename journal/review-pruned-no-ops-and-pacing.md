# Review: no-ops in pruned blocks, the minimum window and the limit after forks

A model that wrote none of them tested the fixes of PEAK-701 and NODE-602, and the restored promise N19, on real processes on a busy shared machine. It found no bug that they caused.
"Before" is the build 5aca3725.

## What broke

[PACE-700](bugs/PACE-700-dropped-no-op-over-http.md): PEAK-701's inference for old gateways needs a stream. It is open.

## PEAK-701

A proxy made Go clients sign no-ops, passed on the call, the no-op or neither, and held the rest back until the ledger had pruned. Each case had 1 or 10 calls, and half of them had 100 later ones.

| Node | Result, over HTTP and on a stream |
|---|---|
| A current gateway | As many calls ended as executed as its history had, and the others failed. |
| A current node without a history | Calls in pruned blocks ended as unconfirmed after 30 s. None that had executed was called failed. Later calls over HTTP took at most 1.4 s. |
| A gateway of 699c950e | PACE-700 over HTTP. On a stream with later calls, every call ended. |

By reading, a call is sent beside its no-op with its original bytes, and fails only through the same verification as before, so it cannot execute twice or after its failure.

**A cost:** If no node has the history, each call and each no-op is retried separately. Ten calls made about 1,700 HTTP requests in 30 s, and by reading they continue after the calls have ended as unconfirmed.

## NODE-602

`kaldera bench traders --profile fast --regions --gateway-count 4 --signers 4 --traders 4000 --traders-per-connection 4 --rate 8000 --maker-rate 35000 --duration 33s --timeout 12s --fault starve-replicas --fault-at 5s`, on 14 cores, alternately:

| Pair | Cancel p99 after, before, s | Calls completed in a second after, before | Failed cancels after, before |
|---|---|---|---|
| 1 | 1.92, 1.04 | 5,795, 6,480 | 0, 0 |
| 2 | 1.43, 1.49 | 6,378, 6,241 | 0, 0 |
| 3 | 11.41, 6.01 | 4,322, 6,039 | 3,771, 0 |
| 4 | 1.13, 0.95 | 6,782, 7,015 | 0, 0 |
| 5 | 1.02, 1.07 | 6,961, 6,551 | 0, 0 |
| 6 | 1.07, 0.99 | 7,784, 6,502 | 0, 0 |

Pairs 1 to 3 shared their cores with another test network. Both runs of pair 3 were seconds behind before the quota began. The new build then never recovered, while the old one did.
That did not repeat, and one pair cannot show whether the window caused it. LIMIT-5's script passed, with a median cancel of 0.3 s.

## N19

With forks in 15% of the blocks, 6,000 calls and 70,000 quotes a second, three runs refused 1,680, 0 and 445 of 168,487 calls, against 0, 926 and 0 before. The runs with refusals had a cancel p99 above 3.6 s
in either build, and the others 1.7 s at most, so noise hides any difference. No run had a violation. The limit itself was not observed.

## Changed tests

| Test | Verdict |
|---|---|
| `TestForksAloneLimitOrdersExactlyWhileABatchIsLate` | Right, because the old one contradicted N19. It takes the lag from the code under test, and fails without the fix. |
| `TestForkSetsNoLimitWhileSigningTakesTwoBlocks` | Stricter by a block. It pins the limit's start, which `TestEachLateBlockAfterAForkLowersTheLimitByAQuarter` skips. Both fail without the fix. |
| `TestForksDoNotHideStarvedSigners` | As strict: the same loads and bound, for the lasting limit. |
| `TestOwnQueueAtTheLedgerStaysShortBelowTheMinimumRate` | Stricter than the two that it replaces. Without the fix, a cancel takes 5.3 s. |

## Not tried

The stream's answer to a repetition without credit was only read: it is charged like other unadmitted input, a forged copy is still verified, and an included one is not sent to the ledger.
TypeScript, an EVM chain, the profile `standard`, payments in pruned blocks, and real replicas that carry less than the minimum rate were not run.
