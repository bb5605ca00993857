# WEB-302: the transfer of a newly listed token never became final

**Found by:** A model that tested 699c950e.

**How it showed:** A tab that had sent a transaction before the listing showed the transfer as not final for good.

**Cause:** The client compared the receipt with a catalog that lacked the token, so it refused the true claim.

**Fix:** It loads the listings before it checks an operation with an unknown asset.

**Cost:** One read in that case.

**Test:** The transfer in `web/e2e/listing.test.ts`.
