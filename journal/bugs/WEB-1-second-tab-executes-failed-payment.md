# WEB-1: a second tab executed a payment that was shown as "Not executed"

A model that tested the TypeScript client and the page found it.

- **How it showed.** A node answered 503 to a transfer for 30 s while the user opened a second tab. The first tab invited a retry, and the recipient got 200 KAL for 100.
- **Cause.** The client took a 429, a 503 or a first refusal as proof that nobody held the bytes. The second tab had resumed the stored record.
- **Fix.** No refusal is a proof. The client signs a no-op with the same sequence number, and reports the failure once that is final. If the no-op loses, delivery of the original resumes. A call with neither outcome after 30 s throws `OutcomeUnknown`. Only `malformed`, `wrong_chain` and `unauthorized` still fail at once.
- **Cost.** A failure takes three more blocks and one urgent no-op, also for an order that a node sheds. Orders during a pause are still refused locally. A refused offline file is unconfirmed, because there is no key for a no-op.
- **Test.** `web/client/test/failure-proof.test.ts`, "a copy of a payment that failed as ... cannot execute"; `web/e2e/faults.test.ts`, "a payment that one tab gives up".

A Web Lock for each record was suggested. It would not cover copies in a browser, a proxy or a mirror (WEB-13, CLIENT-9), so it was not built.
Five older tests expected a failure straight after a refusal. They now expect it after the no-op's finality.

## Check by a model that did not write the fix

The tester's script waits for "Not executed" while the ledger holds the account. That hold also delays the no-op, so the script now ends in a set-up error. A variant checked that
both tabs got status 503, ended the hold, and repeated the transfer only after "Not executed". Each cell is one run.

| The hold ends | c6e7c95 | 2fe7246 |
|---|---|---|
| At "Not executed" or "Unknown" | 200 KAL received | "Unknown" after 62 s, "Not executed" 8 s after the hold, and 100 KAL received |
| 40 s after the transfer | 200 KAL received | 100 KAL received |
| At "Not executed", without a second tab | 100 KAL received | Not run |

Another model repeated the first row with its own variant: c6e7c95 paid 200 KAL, and 4f5887f paid 100 KAL. A third got that row's result on b2e4ccc.
