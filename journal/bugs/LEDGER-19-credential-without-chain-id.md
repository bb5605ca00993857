# LEDGER-19: a signer's credential was valid on every ledger

**Found** by a model that read the ledger's code against L2. If one key signs on two ledgers, whoever runs one could replay each of its
requests once on the other, with the signer's precedence and from its quota.

**Cause.** The digest of `Kaldera-Signer` had an empty chain id.

**Fix.** Nodes sign their chain id. Replicas and mirrors also accept the empty one, so that a signer of c6e7c95 keeps its precedence during the upgrade.

**Cost.** A replica of c6e7c95 gives an upgraded signer its shards but no precedence, so replicas and mirrors are upgraded first. An old or invalid credential
costs a second signature check.

**Tests.** `TestCredentialOfASigningClientIsValidOnlyOnItsChain`.
