# PEAK-700: a crash just after a fork deleted the ledger's whole index

**Found** by a model that tested `fast` at the peak load. 699c950e has the same code.

**How it showed.** Replicas that were killed just after a fork indexed every retained block again. Only the leader answers `GET /v1/transactions/{id}`, so lookups got 503
through every replica: for 5.5 s after 80 s of blocks, and 10.9 s after 157 s (L9, L10).

**Cause.** The fix of [LEDGER-22](LEDGER-22-index-of-abandoned-blocks.md) deletes an index whose last block the chain lacks. That also holds after an ordinary fork.

**Fix.** The index also stores its last block's branch, its parent's hash and the hash of the block that it makes final. It is kept if the chain descends from that parent or final block,
and has a later branch at each replaced height. Lookups skip the records of replaced branches already, and the indexer repeats the last two blocks.

**Rejected.** Comparing only the final block's hash. A recovery may abandon just the last two blocks and reuse their branch number, which would bring LEDGER-22 back.

**Not built.** A leader whose index is really missing or corrupt still does not hand over, so lookups answer 503 during that rebuild, as L12 says.

**Cost.** One header read and one small record for each block. An index that 699c950e wrote last is rebuilt once more in this case.

**Tests.** `TestIndexSurvivesOnlyAForkOfItsBlocksThatAreNotFinal`. In one run of the tester's script, no replica rebuilt its index.
