# BOT-4: `--cancel-after 0` left the previous run's switch set

**Found by:** A model that tested 699c950e.

**How it showed:** After a restart with `--cancel-after 0`, the old switch cancelled a new stop while the bot ran (K8).

**Cause:** A period of 0 never touched the switch.

**Fix and tests:** Those of [BOT-2](BOT-2-switch-after-lost-directory.md).
