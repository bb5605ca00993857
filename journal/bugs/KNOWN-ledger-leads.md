# The ledger's leads without a script

A model went through those that no other entry covers.

| Lead | Result |
|---|---|
| One account answer matched no recorded block. | Not reproduced. Three replicas gave 8,844 answers during 100 payments and 8 pauses of the leader, without forks. Each matched the chain at its height. |
| LEDGER-7 for submissions and signers; PEERS-1 and PEERS-2 against mirrors; many small clients that evict custody's submitter | The entries of those three bugs cover them. They were not run again. |
| A restarted single replica takes the signers' time from credentials of any age. | True by reading. Replayed credentials of age X equal fresh ones under a clock that is X ahead, where L13 requires the signers' time. The signers' next requests end it. |
| No test noticed a watermark directory of another user. | `TestWatermarkDirectoryOfAnotherUserIsRefused` fails without that check. |
| No test noticed a session that handles stale messages, or a rejoin that copies without a source. | `TestSessionDiscardsTheMessagesThatPrecedeIt` and `TestLeaderThatStepsDownRejoinsWithoutACopy` each fail without that guard. |
| The open mutants of `replication`'s sockets and race guards, and the unmutated `service` | Not tried. |
| The run at 120,000 transactions that ended at height 10, and the slower tuned admission | Not tried. They need idle cores. |
