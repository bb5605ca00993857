# DUST-802: the fuzz target of EVM receipts could not fail

**Found** by a model that read the output of another failing test in the package.

**Cause.** The endpoint of `FuzzVerifyEVMReceipt` called a method of `testing.F`, which panics while the target runs. The HTTP server recovered, so every receipt that needs logs was unavailable, and the target accepted that.

**Fix.** The endpoint reports errors in its response, and the target fails for any unavailable proof except one that is not finalized. 25,000 executions then found nothing.
