# SIGNER-5: A retired signing key remained an authorized peer

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** 28 blocks after a key replacement, up to 9 of 9 signers accepted a connection from the old key.

**Cause:** A dial for the new key found the old one and stored it as a possible successor. Only a later dial cleared that.

**Fix:** A key that is a known peer is never stored as a successor, and a connection of the expected key clears it.

**Tests:** `TestKeyAtAnEndpointIsAPeerOnlyAsAnUnknownSuccessor` fails without the fix. The tester's script passes.
