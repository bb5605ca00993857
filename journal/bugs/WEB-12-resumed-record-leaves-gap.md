# WEB-12: an expired resumed record blocked cancel-all for 200 blocks

A model that tested the TypeScript client and the page found it.

- **How it showed.** A restarted bot resumed an expired record and then cancelled. The cancel expired too.
- **Cause.** Resumed records bypassed the sender, which alone filled gaps, and only those of its own failures.
- **Fix.** Every record goes through the sender. After a failure or a stall, it fills every unused number below a tracked transaction, up to 1,000. That also recovers from a node that overstates a sequence number (KNOWN-9). No-ops now reach `beforeSubmit`.
- **Cost.** One read of the account for each stall.
- **Test.** `web/client/test/failure-proof.test.ts`, "an expired record that is resumed" and "an overstated sequence number".
