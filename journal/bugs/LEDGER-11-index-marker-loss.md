# LEDGER-11: an index without its manifest marker forgot final transactions

**Found** by a model that tested the ledger. 20 of 40 final payments were `unknown` after `index/marker.manifest.*` was lost.

**Cause.** Pebble created a new database, deleted the tables and replayed the remaining log, which holds the newest indexed height.

**Fix.** Data files without a marker count as corruption in all three databases. The index is then rebuilt.

**Cost.** None.

**Tests.** `TestIndexWithoutItsManifestMarkerIsRebuilt`.
