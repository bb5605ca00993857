# RECORD-10: `watchBalance` missed a claim of fees

A model that tested the clients against their records found it.

- **How it showed.** An operator's owner claimed its fees. Twenty blocks later, `watchBalance` still had the old balance.
- **Cause.** It read the balance only after an update of the account's topic, which has none for that operation.
- **Fix.** It also reads at each `progress` message, and yields a value that differs. That works with nodes of every release.
- **Cost.** An idle watcher makes one read every 4 blocks, and sees such a change up to 4 blocks late.
- **Test.** `web/client/test/stream.test.ts`, "a change for which the topic has no update".
