# NODE-6: a signer dies when the reader of its log exits

- **Found by:** a model that tested the signer node.
- **How it showed:** The next log record ended the process with SIGPIPE.
- **Cause:** Go does that for standard error unless the program handles the signal.
- **Fix:** The servers handle it.
- **Cost:** None.
- **Test:** `TestNodeSurvivesTheReaderOfItsLog`.
