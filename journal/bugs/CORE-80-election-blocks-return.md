# CORE-80: an election that lacked its margin kept a healthy signer suspended

- **Found by:** a model that tested rules version 4.
- **How it showed:** While a signer with 20% was stopped, a vote raised the threshold, or approved that signer's larger bond. Another signer was still suspended 400 blocks after its restart (X21).
- **Cause:** A return needed a whole election, which includes the new threshold and every approved bond.
- **Fix:** In rules version 4, returns join the rotation that seats replaced keys alone. It changes neither the elected weights nor the threshold.
- **Cost:** One more set is derived in a block with suspended signers. A returning node that fails just then can delay such a key replacement by 25 blocks.
- **Test:** `TestUnconfirmableElectionBlocksNoReturn`.
