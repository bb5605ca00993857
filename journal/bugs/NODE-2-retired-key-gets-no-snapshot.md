# NODE-2: a node with a retired key and an empty `data/` gets no snapshot

- **Found by:** a model that tested the signer node.
- **How it showed:** Every peer refused its requests.
- **Cause:** It authenticated with the key that its own old chain named.
- **Fix:** Successive attempts to fetch a snapshot use the node's keys in turn, the newest first.
- **Cost:** An attempt with a key that the peers do not know fails.
- **Test:** `TestEmptyNodeWithARetiredKeyGetsASnapshot`.
