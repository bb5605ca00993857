# OPS-310: a closed exchange's gateway forwarded an order to the successor while it synced

**Found by:** A model that tested 699c950e.

**How it showed:** The gateway started with an empty directory, and accepted an order for the closed exchange. It rested on the successor (X40).

**Fix and tests:** It is the same bug as [CORE-300](CORE-300-syncing-node-of-closed-exchange.md).
