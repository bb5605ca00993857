# SEED-800: nodes waited for the shards of lost keys, and a payout missed the relay's deadline

- **Found by:** simulation seed 1008620 of `standard`, the only failure among 10,000 seeds at 4c43b90b. It has not been shown on real processes.
- **How it showed:** The signers had lost their keys, and block 54 executed the rotation to the new ones. In a partition, four signers lost their ledger link.
  They applied block 54 after 3.2 s, too late to post in block 55, so its batch was not pending before block 56 (G4). The seed's P4 violations come after the run has ended at that one.
- **Cause:** The parent's authority owns a block's shards, so lost keys owned them. `listMissingIndexes` expected a peer to forward the shards of all its operator's keys,
  but a node receives and forwards only those of the keys that it holds. The signers with a link waited one timeout for them. The others waited one for their own stream, and a third for the same shards.
- **Fix:** A node expects from a peer only the shards of the key that the peer authenticated with. `GetActiveKey` is the key in the active authority whenever the node holds it,
  and a change of that key closes the connections. So an ordinary key replacement is predicted as before, except for a peer on the other side of the rotation.
- **Cost:** If such peers own so many shards that under half are expected, a node requests shards that also arrive by themselves. With lost keys, the ledger gets its requests one timeout earlier.
- **Not chosen:** A node could rebuild and forward the shards of its lost key. It has to complete the block first, so the first timeout would remain.
- **Tests:** Seven of 10 keys are lost, with links of 50 ms. Both tests fail without the fix, and on 699c950e, where the seed itself takes another course and passes.

  | Case | Test | Without the fix | With it |
  |---|---|---|---|
  | All signers have a ledger link | `TestShardsOfLostKeysAreRequestedWithoutATimeout` | 1,102 ms | 300 ms |
  | Five have just lost it | `TestLostKeysCostSignersWithoutALedgerLinkNoThirdTimeout` | 2,653 ms | 2,003 ms |

  The fix changes the seed's earlier course too. With the fix applied only from block 54 on, the last node applied that block after 1,528 ms, and the seed passed.
