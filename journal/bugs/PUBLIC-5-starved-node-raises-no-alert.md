# PUBLIC-5: a starved signer raised no alert

A model that tested the deployment files found it.

- **How it showed.** A signer with 2% of a core raised nothing in 390 s. Neither did a node that restarted every 3 s.
- **Cause.** The documented interval limits a scrape to 1 s. Each failed scrape reset every `for` timer, and each successful one that of `KalderaNodeDown`.
- **Fix.** Rules with a timer of 30 s or more read a range. A target is down once most scrapes fail. `KalderaNodeRestarting` counts starts.
- **Cost.** An alert outlasts a series that disappears by 20 s. A scrape still waits for the block in progress.
- **Test.** `promtool test rules deploy/alerts_test.yml`.
