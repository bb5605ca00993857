# NODE-4: a withholding endpoint stops background replays for good

- **Found by:** a model that tested the signer node.
- **How it showed:** A snapshot stayed unverified and the history incomplete, beside a healthy endpoint.
- **Cause:** Only the live stream had stall detection, and keepalives defeated the idle timeout.
- **Fix:** Every other stream ends after 5 s without a byte of a block that exists, and resumes at the next endpoint.
- **Cost:** One timer for each such stream.
- **Test:** `TestReaderLeavesAnEndpointThatWithholdsAnExistingBlock`.
