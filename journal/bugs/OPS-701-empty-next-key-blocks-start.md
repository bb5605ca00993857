# OPS-701: an empty `producer-next.key` kept a replica from starting

- **Found by:** a model that tested 5aca3725, with power losses on loop devices. **Promises:** L10.
- **How it showed:** The power failed just after an operator had copied the next key. The copies had 0 bytes, and two of three replicas exited at each start.
- **Cause:** A start failed for any error of that file, although no block needed it yet.
- **Fix:** It logs the error and starts without the key. A handover still refuses the file, and a chain that needs the key still does not open.
- **Cost:** None.
- **Test:** `TestEmptyNextKeyPreventsOnlyTheStartOfAChainThatNeedsIt`.
