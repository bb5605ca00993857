# LEDGER-31: an index of c6e7c95 kept abandoned blocks through the upgrade

**Found** by a model that tested the ledger's fixes. After a loss that was accepted under c6e7c95, and the upgrade, an abandoned payment was `final` and the executed one `unknown`.

**Cause.** The fix of LEDGER-22 accepted an index without a hash, and stored a hash with the next block.

**Fix.** An index without a hash is rebuilt. Deleting it in `ledger recover` would miss the replicas on which nobody runs that.

**Cost.** One rebuild on each replica at the upgrade, during which lookups answer 503.

**Tests.** `TestIndexWithoutAHashIsRefused`.
