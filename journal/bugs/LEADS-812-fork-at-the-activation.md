# LEADS-812: a fork at the activation of version 6 can reject an operation as malformed

**Found** by a model that read bd14aac3. No run with processes has shown it.

**Cause.** A client attaches conditions once a node's head has version 6. While the activation block is the head, a fork of two blocks also replaces the last block of version 5, which cannot decode them.
The operation uses its sequence number and changes nothing, and its outcome is the rejection. So a rejected cancel leaves its order open.

**Open.** No fix was tried. Version 5 must replay unchanged. Clients could wait until the activation is final, but their orders in the first blocks of version 6 would then lack the protection against late execution.
The window is one block, once for each exchange.

**Test.** `TestExpectedFailureCancelWithConditionsSurvivesAForkAtTheActivation`.
