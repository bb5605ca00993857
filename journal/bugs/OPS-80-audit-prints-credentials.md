# OPS-80: the audit's report contained the credentials of a `--node` URL

- **Found by:** a model that tested the operators' tools.
- **How it showed:** With the node down, the text and JSON reports named it as `http://auditor:SECRET@host` (A17). A violation of P5 did too.
- **Cause:** `fetchNodeHashes` kept the raw URL for the report.
- **Fix:** A URL with more than a scheme, host and port is reduced to those, followed by its position among the `--node` flags.
- **Cost:** The key of such a URL in `unavailable_nodes` changes.
- **Test:** `TestReportOmitsTheCredentialsOfNodeURLs`.
