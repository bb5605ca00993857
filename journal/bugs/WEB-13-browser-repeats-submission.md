# WEB-13: "Not executed" for a payment that had executed

A model that tested the TypeScript client and the page found it.

- **How it showed.** A gateway died after forwarding a transfer. Chromium repeated the POST by itself, the restarted gateway answered 503, and the page reported a failure.
- **Cause.** One `fetch` can be two deliveries, and its status describes only the second.
- **Fix.** That of WEB-1. It also covers a 400 from a stopping gateway. The page says "Not executed" for a signed transaction only after `TransactionFailed`.
- **Cost.** That of WEB-1.
- **Test.** `web/client/test/failure-proof.test.ts`, "after a repeated_request ..."; `web/e2e/faults.test.ts`, "an order that has executed is not shown as failed".

The first version looped when one of two nodes falsely refused everything: the resumed transaction always met that node first, and was abandoned again.
A resumption now forgets earlier refusals, so every node is asked before the next no-op.
