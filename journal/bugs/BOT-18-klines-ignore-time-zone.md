# BOT-18: `klines` ignored `timeZone`

**Found by:** A model that tested 699c950e.

**How it showed:** A request for daily candles with `timeZone=8` got those of UTC days (K1, K12).

**Cause:** Only the order routes checked the names of parameters.

**Fix and tests:** Those of [BOT-11](BOT-11-unified-parameters.md).
