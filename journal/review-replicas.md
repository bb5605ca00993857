# Review of the fixes of replicas, resuming and saved heads

A model that wrote none of them read the fixes of REPLICA-1 to 15, SIGNER-4, TOOL-2, TOOL-17 and ARCHIVE-3. It ran the unchanged programs as separate processes, in `fast`, with one or three replicas and four signers.
Power losses were SIGKILL with cleared watermarks, except in OPS-303. The same model wrote the fixes of the finds below, and nobody else has tested those.

## What broke

| Find | Caused by a fix | State |
|---|---|---|
| [REPLICA-30](bugs/REPLICA-30-handover-back-to-leaked-key.md): a leaked first key makes itself the producer again | No | Fixed |
| [REPLICA-31](bugs/REPLICA-31-later-network-id-trusts-earlier-key.md): TypeScript trusts an earlier key under a later network id | No | Fixed |
| [REPLICA-32](bugs/REPLICA-32-rival-handover-hides-objections.md): a leaked key hides every objection from a restored ledger | No, but it defeated REPLICA-1 and 6 | Fixed |
| [REPLICA-33](bugs/REPLICA-33-handover-without-approvals.md): a handover without approvals | REPLICA-6 | Fixed |
| REPLICA-34: `recover` without a flag accepts a backup from before the launch | No | Open; see [OPS-309](bugs/OPS-309-backups-before-launch.md) |

## What held

Every run that resumed compared the hashes of its paid blocks after each step, and passed an audit.

| Run | Steps |
|---|---|
| Rolling upgrade from 699c950e, twice | Mixed nodes and replicas through three power losses, a handover, an empty disk under each release, and a downgrade |
| Two lost handovers, twice | Objection, abandonment, repetition, and the halt of running nodes and a stopped one. Then a payout through a CLI that had seen the lost handovers, another handover, two moves, an empty disk and two power losses. |
| Split forks in a fifth of the blocks | 54 node crashes, 9 power losses with up to two emptied signers, and 3 handovers. No node halted. |
| Copies under forks, twice | A follower was paused for 330 blocks, four times, and had to lead after each copy. In a third run it ended by SIGHUP when the harness's shell exited. |
| The rule for emptied signers | With two emptied signers and an old one, a restored ledger waited 75 s for the fourth, which objected. |
| Every sync of the nodes delayed by 3 s | A withdrawal took 1.0 s, as in the release. A node synced twice as often, and its stop took 9.2 s instead of 6.2 s. |

The fixes' own scripts passed afterwards, except that those of REPLICA-2 and 3 were not run.

## Changed tests

| Test | Verdict |
|---|---|
| `TestRestartedNodeHaltsOnlyIfItsSnapshotHasALostBlock` | It required the bug. Its replacement is stricter. |
| `TestSignerWithoutHeadersAbstainsButEndsTheWait` | It pinned the old rule. The new rule keeps the promise: once every seat has reported, no signer has a later block. A new test pins both conditions. |
| `TestEachBlockIsWritten...` | As strict for the primary copy. Other tests cover the slots. |
| `TestHaltForAForkedFinalBlock...`, the 413 limit, `ReplicaSet.Start` | They follow the new file, the new limit and the real order of a start. |

## Not tried

- `standard`, full blocks, 100 signers, pruning combined with a handover, and a disk that is limited in operations a second. ARCHIVE-3 has only its unit test.
- By reading, a node that replays blocks from before a handover accepts the leaked key's blocks and epoch proofs for those heights. A hostile peer or mirror could halt it until it has passed the handover.
- By reading, `recover --heads` reads only `ledger-heads.json`, which can be behind the slots after a power loss.
- The Go client's refusal of a retired key has only the unit tests of the verifier that it shares with the nodes.
