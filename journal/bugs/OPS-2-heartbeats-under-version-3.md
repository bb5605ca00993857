# OPS-2: narrowing the risk under rules versions 1 to 3

- **Found by:** a model that tested the operators' tools.
- **How it showed:** After `replace-key` during a stall, a suspension reinstated the lost key, and custody froze.
- **Cause:** These rules credit the new key's heartbeat to the elected key. They cannot change.
- **Fix:** A node that lacks its elected key sends no heartbeat while a batch is late. This only narrows the risk: a signer that fails between the first
  heartbeat and the election can still trigger it.
- **Cost:** Under these versions, the replacement of a lost key can wait until custody pays on time ([OPS-30](OPS-30-late-payouts-block-lost-key.md)).
- **Test:** `TestVersion3NodeWithoutItsElectedKeySendsNoHeartbeatWhilePayoutsAreLate`.
