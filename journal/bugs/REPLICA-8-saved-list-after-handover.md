# REPLICA-8: a power loss just after a handover made nodes and mirrors forget the moved replicas

**Found by:** A model that tested 699c950e.

**How it showed:** They dialled only the removed replicas, so no signer reported and the ledger stayed stopped (L10, L20, L21).

**Cause:** The saved heads made the handover final before the next poll, and `Discovery.Load` refused the saved list, which the retired key had signed.

**Fix:** The saved list is verified from the first key. A retired key's list from the network is still refused, and any list of the present key replaces the saved one, whatever its version.

**Cost:** None.

**Test:** `TestSavedListOutlastsAHandoverAndYieldsToThePresentKey`.
