# An independent test of pushed blocks and of the gateways' lower limit

A model that wrote neither change tested the attempts at KNOWN-15 and NODE-401 on separate processes, each host in its own network namespace: three replicas and four signers.
It compared them with the build before both. Each change caused a new bug, and the same model reverted both.

## What broke

| Id | Caused by | State |
|---|---|---|
| [PUSH-700](bugs/PUSH-700-unregistered-node-halts-signer.md): an unregistered node halted a signer with a retired producer key | The push connection for KNOWN-15 | Reverted; KNOWN-15 is open |
| [PUSH-701](bugs/PUSH-701-gateways-alternate-between-mirrors.md): gateways alternated between busy mirrors | The limit of 3.5 s for NODE-401 | Reverted; NODE-401 is open for gateways |

In each case below, an unregistered node followed a backup of the ledger, and one signer had no ledger link for at least 25 s.

| The backup | The signer | With pushes | Before them |
|---|---|---|---|
| Grows, retired key | Cut off from all others | Halted, 2 of 2 | Live, also after the revert |
| Grows, retired key | Wiped and cut off | Halted, 2 of 2 | Live |
| Grows, current key | Cut off | Halted, 1 of 1 | Live |
| Grows, retired key | Wiped, but reaches the other signers | Live, 1 of 1 | Not run |
| Has stopped growing | Wiped and cut off | Live, 1 of 1 | Not run |

## What held

After both reverts, two signers of 0.5.0 and two new ones paid withdrawals while either pair reached the ledger only through the other (one run).

## The changed tests

The reverts also undid all changes to existing checks. The attempt's test of equally busy mirrors allowed three switches, where the old limit causes none. Its replacement allows none.

## Not tried

Malformed input, the bounds and peers of 0.5.0 on the push connection, because it was removed. Also a branch that is dated in the future, the `fast` profile and an EVM chain.
