# LEDGER-66: healthy gateways fell behind a mirror that served a signer

**Found** by a model that tested the ledger's fixes. Four signers and 12 unlisted gateways, each gateway on 20 Mbit/s, followed full blocks (10 Mbit/s) from a mirror.
After 80 s the gateways were up to 15 blocks behind, in 2 of 2 runs with 4c767d1. With 2fe7246 the lag was 0.

**Cause.** The fix of KNOWN-17 (11ed054, b742dda) admitted four unlisted downloads at once, whatever the capacity of the mirror's link.

**Fix.** Both commits are reverted, so KNOWN-17 is open again for mirrors.

**Test.** `TestMirrorThatServesASignerSendsToAllUnlistedClientsConcurrently`.
