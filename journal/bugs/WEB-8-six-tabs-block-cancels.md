# WEB-8: six tabs with an unpaid withdrawal could send no cancel

A model that tested the TypeScript client and the page found it.

- **How it showed.** Over HTTP/1.1, a cancel failed and no further tab loaded.
- **Cause.** Each tab kept one submission open, and a browser has six connections to a node.
- **Fix.** Three Web Locks are the slots for open submissions. A tab without one closes its request after the answer, and repeats it every 2 s. A lock for each record was suggested, but six tabs with a withdrawal each would still block.
- **Cost.** From the fourth tab on, a notice is up to 2 s late.
- **Test.** `web/e2e/faults.test.ts`, "six tabs that follow a pending withdrawal".
