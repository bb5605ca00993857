# OPS-40: the changelog's upgrade order cost signers their precedence

- **Found by:** a model that tested the fix of LEDGER-19.
- **How it showed:** With the nodes upgraded first, a replica of c6e7c95 treated the signers as public clients. No payout was late.
- **Cause:** LEDGER-19 added the chain id to the credential, which an older replica cannot verify.
- **Fix:** The changelog upgrades replicas and mirrors first, and `scripts/check-upgrade` rehearses that order (NODE-16).
- **Test:** None for the precedence itself.
