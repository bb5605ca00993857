# An independent test of the stall reports and other EVM fixes

A model that had written none of them tested the fixes of RECORD-302, RECORD-700, EVM-3, 4, 5, 20 and 402, WALLET-5 and CHAIN-33. It ran separate processes on one busy machine, and compared them with 5aca3725.

## What broke

| Find | Caused by | State |
|---|---|---|
| [STALL-700](bugs/STALL-700-slow-finality-stalls-the-queue.md) | RECORD-302 | Fixed |
| [STALL-701](bugs/STALL-701-round-trip-excuses-a-fork.md) | Older; RECORD-700 left it | Fixed |
| [STALL-702](bugs/STALL-702-cancel-behind-a-gap.md) | EVM-3 | Fixed |
| [STALL-703](bugs/STALL-703-recorder-starts-at-an-orphan.md) | Older, in the promise check | Fixed |

[Another model](review-shared-lag.md) then tested those fixes, and the second fixes of EXTERN-5, WALLET-3 and CHAIN-2. It undid the change of the scenarios below.

## What held

| Fix | Test | Result |
|---|---|---|
| RECORD-700 | On the simulated ledger, a block missed a batch, and a fork dropped the next one's payment. | `stalled` for one block, where 5aca3725 said `paying`. Three blocks had missed the batch, so that is O12's answer. Clients refuse a deposit meanwhile. |
| RECORD-302, EVM-20 | 10 reorgs on geth, which one node never saw | The three other nodes reported no stall. That node did in 14 of 450 samples, as EVM-20 says. |
| RECORD-302, RECORD-700 | The promise check with 7 nodes on each ledger | All of 12,078 and 17,601 compared responses were equal. On geth, the run after STALL-703's fix passed. On the simulated ledger, G7 failed once: block 51 paid none of 809 payouts, while other networks shared its four cores. The cause was not examined. |
| EVM-402 | `deploy` on a geth with chain id 97 and blocks of 1 s | It refused two blocks a height before it sent anything, and launched with three. |
| WALLET-5 | `tx settle` on an archive geth, 300 blocks after a cancellation and a speed-up | It called the first refused, and named the second. |
| EVM-5 | Switches of an account without available funds | 92 were relayed, 12 more than before. |
| CHAIN-33 | `signer-rotation --evm --nodes 10` | It passed. |
| All | A network of 0.5.0 upgraded process by process under reorgs, and activated version 6 | Every withdrawal was paid once, and the audit passed. |
| All | 100 seeds of `kaldera simulate`; `make test-evm-web` | They passed. |

## Scenarios with geth's default fee limit

Scenarios set `--rpc.txfeecap 0`, because their traffic raised the base fee from 1 to 200 gwei. It now rises from 0.2 to 40 gwei, in as many full blocks, and their wallets offer 400 gwei instead of 10,000.
`steady`, `signer-rotation` and `refund-storm-forks` passed with the default limit. The last took 41 blocks as before, at up to 44 gwei. No scenario covers a price at which batches wait.

## Changed tests

| Change | Verdict |
|---|---|
| The fixture of the relay fees empties the shared reserves | As strict. Other tests fill them. |
| Nodes must agree on the chain's settlement instead of the status | Right for two separate answers, but it required a stall at slow finality without any heartbeat, and so missed STALL-700. |
| The launch tests use chain 31337 | Needed, but no test of the repository now launches on a public chain's id or reaches `deploy`'s refusal. |
| Blocks of 0.45 s suggest 7 a height | Right: six last 2.7 s. |

## Not tried

EVM-4's shared no-ops on the real system, `tx settle` on a geth without old state, a public provider, the promise check in `fast`, and more than 10 nodes.
