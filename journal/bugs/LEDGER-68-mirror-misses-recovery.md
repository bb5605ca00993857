# LEDGER-68: a mirror that receives no contradicting block serves abandoned blocks

**Found** by a model that tested the ledger's fixes. After `--abandon-lost-blocks`, a running mirror returned the abandoned block 5, while its `/v1/info` reported the recovered head, 104.

**Cause.** The fix of LEDGER-63 needs a contradicting block from the mirror's stream. In two cases none arrives:

- The ledger is below the mirror's last final height, where the stream starts. This lasts until the ledger reaches that height.
- The upstream is a mirror that has detected the contradiction, and so refuses streams.

**Fix.** While no stream confirms its chain, a mirror asks each upstream every second for the ledger's signed headers at its own height (`GET /v1/heads`).
Every mirror forwards that query. Another final block, or another timestamp at any stored height, is a contradiction. The file `contradicted` keeps it across a restart.
A keepalive now has the sender's own height, because that of a mirror that was catching up confirmed blocks that it had not reached.

**Cost.** One new route, which reads up to three blocks. Under a ledger of an earlier release, only the stream is compared.
A mirror serves its stored blocks until it has received the proof. It cannot tell a recovery from an outage before that.

**Tests.** `TestMirrorsRefuseAnAbandonedBranch`, `TestContradictedMirrorRefusesAcrossRestartsUntilItIsConfirmed`, `TestKeepaliveOfALaggingMirrorHasItsOwnHeight`
and `TestOrphanedForgedAndNewerHeadersDoNotContradictAMirror`. Each case of the script of 4ae1d09 failed in 1 of 1 runs before the fix, and in 0 of 3 after it.
