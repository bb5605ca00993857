# LEDGER-69: a second recovery accepted a directory without the watermark's final blocks

**Found** by a model that tested the recovery fixes. An operator recovered the current directories, replaced them with a longer branch that had been abandoned earlier,
and recovered again without `--discard-watermark`. That succeeded, and a final payment became `unknown`.

**Cause.** A regression of 4c767d1 (LEDGER-62), which ignored the term of the watermark's committed entry while `AwaitsHeads` was set.
A recovery sets that flag too, also if the entry follows published blocks.

**Fix.** That change is undone.

**Cost.** After `lost-heads.json`, the operator must delete the watermarks, as the runbook says.

**Tests.** `TestRecoveryRefusesALongerLogThatLacksTheCommittedEntry`. The tester's script fails before the undo and passes after it.
