# CLIENT-12: Two breaks of the CLI's error contract

**Found by:** A model that tested the trader's write path.

**How it showed:** A command that started during a restart failed at once, and a paid withdrawal exited with 1 on a full disk.

**Cause:** No read was repeated before a first answer, and the error of the output became the command's.

**Fix:** Such reads are repeated for 10 s. A failed write after a success is a warning, also for an operator's bond or vote. A closed pipe at first still ended the process with SIGPIPE, so a command that sends now ignores that signal.

**Cost:** A wrong URL fails a signing command after 10 s.

**Tests:** `TestTraderWaitsForANodeThatRestartsBeforeItsFirstAnswer`, `TestExecutedCommandSucceedsAlthoughItsOutputFails`, `TestExecutedCommandSucceedsAlthoughItsPipesAreClosed`.
