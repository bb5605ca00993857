# PAGE-6: a replaced phrase passed as a backup

**Found by:** A model that tested 699c950e.

**How it showed:** A new browser accepted the account's first phrase after its replacement, and showed the balances.

**Cause:** `addAccount` checked a first key only if the browser already had that address.

**Fix:** Every import, export and display of an account's own key checks it against the ledger. An export still works while the node is unreachable, with a warning.

**Cost:** One read each. An import needs the node.

**Test:** "a key that another device has replaced is neither offered nor accepted as a backup" in `web/e2e/keys.test.ts`.
