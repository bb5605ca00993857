# WEB-7: "Live" over an outdated book

A model that tested the TypeScript client and the page found it.

- **How it showed.** The WebSocket went silent. For 14 s the header was current and the book was not, and a far order needed no confirmation.
- **Cause.** Polling began only at the second silence. `isCurrent` ignored a silent stream and an unresponsive node.
- **Fix.** The first answered poll starts polling. Until then the header says "Connecting", and the data counts as not current. After an outage, the stream gets one more timeout to reconnect, so that pages do not all poll a restarted node.
- **Cost.** None measured.
- **Test.** `web/e2e/faults.test.ts`, "a page whose stream is silent polls at once".
