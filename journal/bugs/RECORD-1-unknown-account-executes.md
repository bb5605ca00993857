# RECORD-1: A call refused as `unknown_account` executed after the faucet

**Found by:** A model that checked recorded cluster runs against the promises.

**How it showed:** Twelve successful transfers made 24, through a gateway's delayed first request to the ledger.

**Cause:** As in CLIENT-9, but a sender without an account cannot send a no-op either.

**Fix:** The client reads whether the account exists, and refuses before any bytes leave. A refusal with that code after sending ends as unconfirmed. Signed files get the same checks of account, number, expiry and funds before they are sent.

**Cost:** One read at the ledger's leader for each call of a key without an account.

**Tests:** `TestSenderWithoutALedgerAccountSendsNothing`.
