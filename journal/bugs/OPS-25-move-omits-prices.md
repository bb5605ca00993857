# OPS-25: the runbook's move drops the operator's prices

- **Found by:** a model that tested the operators' tools.
- **How it showed:** A moved node reported the default feed instead of its configured price.
- **Cause:** The runbook did not list the price file.
- **Fix:** It lists it for a move, and for a backup.
- **Cost:** None.
- **Test:** None; only the runbook changed.
