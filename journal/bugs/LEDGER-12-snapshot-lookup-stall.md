# LEDGER-12: 6 COIN of transactions stopped the ledger for minutes

**Found** by a model that tested the ledger. With a snapshot of 32 MB, one block of 6,000 new authorities stopped all replicas for over 120 s.

**Cause.** The snapshot was one Pebble value. The keys before it shared its table block, which did not fit the cache, so each lookup of a new authority decompressed it.

**Fix.** The snapshot is stored in chunks of 32 KiB. A start converts the old layout. A copy between replicas still sends one record, so releases can be mixed.

**Cost.** An earlier release cannot open a converted directory.

**Tests.** `TestReadingAHeaderDoesNotLoadTheSnapshot` counts the loaded bytes of a saved, an imported and a converted snapshot.

**Other options.** A Bloom filter helps only the lookups that miss.
