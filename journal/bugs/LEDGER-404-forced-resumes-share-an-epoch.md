# LEDGER-404: two forced resumes can share an epoch (open)

**Found by:** A model that read the code. No run has shown harm.

**Effect:** Two forced resumes that see no trace of each other choose the same epoch, and then block the next proposal until an operator acts. A running replica whose ledger was moved while it was cut off makes no proposal until it is restarted.

**Cause:** Both resumes have the same inputs, except for the clock and random numbers.

**Options,** compared by reasoning and not built: [a random or a dated epoch](../review-ledger-records.md), and [a proposal by a replica that was paused](../review-custody-role.md#left-open).

**Test:** None.
