# WEB-15: a polling page stopped polling after its node restarted

A model that tested the TypeScript client and the page found it.

- **How it showed.** It alternated between "Disconnected" and "Live" over its old book for up to a minute.
- **Cause.** A disconnection ended polling, and starting it needed two checks in a row at which no WebSocket was connecting.
- **Fix.** Only a pushed status ends polling.
- **Cost.** A polling page requests the status of a dead node every 2 s instead of every 7 s.
- **Test.** `web/e2e/faults.test.ts`, "a page whose stream is silent polls at once".
