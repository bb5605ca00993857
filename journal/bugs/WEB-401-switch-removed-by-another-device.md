# WEB-401: a tab could not trade after another device had removed its switch

**Found by:** A model that read the page.

**How it showed:** The tab showed the dead-man switch as off, but each of its orders was rejected with `switch_not_set` until the old deadline or a reload.

**Cause:** A client's orders need the switch that it has set last, and it hears of no other program's request.

**Fix:** While the page shows the switch as off at some height, its client forgets the requests that are final up to that height.

**Rejected:** Forgetting the switch in every client after a `switch_not_set`. A bot's next orders would then rest without the switch that it believes to run. Sending a removal with the order could remove a switch that a bot has just set.

**Cost:** One more method of the TypeScript client, `forgetSwitch`.

**Test:** "a tab trades without its dead-man switch once it shows that another device has turned that off" in `web/e2e/account.test.ts`.
