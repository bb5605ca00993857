# OPS-19: a large invalid `--state` file exhausted the memory

**Found by** a model that tested the operators' tools. **Promises:** O8.

**How it showed.** With a sparse file of 3 GiB, the audit died under a limit of 1 GiB.

**Cause.** It read the whole file before it checked the header.

**Fix.** It checks the header, then streams the checksum, and only then decodes. That reads a valid file twice.

**Test.** `TestInvalidStateFileIsRefusedWithoutLoadingIt` failed before the fix.
