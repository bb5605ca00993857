# BOT-11 and BOT-18: parameters were refused or ignored

**Found by:** A model that tested 699c950e.

**How it showed:** `createOrderWs` was refused with `clientOrderId`, and `klines` ignored `timeZone`.

**Cause:** CCXT's socket methods send unified parameters beside their translations, and only the order routes checked names.

**Fix:** Each route lists the parameters that it honours, and any other is refused. A unified parameter is accepted if it agrees with its translation.

**Cost:** A bot that sent an ignored parameter to a read now gets -1103.

**Test:** `TestUnifiedParametersThatAgreeWithTheirTranslationsAreAccepted` and `TestInvalidRequestsAreRefusedAndSendNothing`.
