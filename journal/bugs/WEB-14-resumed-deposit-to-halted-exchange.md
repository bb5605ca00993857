# WEB-14: `resumeSubmission` sent a deposit to a halted exchange

A model that tested the TypeScript client and the page found it.

- **How it showed.** 100 COIN went to the stolen custody account and were not credited.
- **Cause.** A resumption compared only the custody address. A running client sent its own deposit again without any check.
- **Fix.** Before each repetition of a deposit, a live and current node must report its custody address. During a halt the call ends as unconfirmed. Bytes that are final or expired are still sent, to learn their outcome.
- **Cost.** Three reads for each repetition of a deposit.
- **Test.** `web/client/test/trading.test.ts`, "after a halt, neither its own client".
