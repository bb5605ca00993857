# OPS-26: `tx show` printed a key proof as binary data

**Found by:** A model that tested the operators' tools.

**How it showed:** A valid `replace-key` file looked corrupt.

**Cause:** The signature was formatted with `%s`.

**Fix:** It is printed in hexadecimal.

**Cost:** None.

**Tests:** `TestKeyProofIsDescribedInHexadecimal`.
