# CLIENT-821: the connector ignored a store that 0.5.0 had written between two handovers

**Found** by a model that tested CLIENT-800's fix. 0.5.0 wrote a store with the network id after one handover. With the id after a second one, or with the first id,
the new connector opened an empty store or an older one, and an open order lost its client id. CLIENT-800 shows that such an id can then execute twice.

**Cause.** That fix looked only for the given id and the first.

**Fix.** Unless a store has the given id, the connector opens the one with the latest id among the handovers of the node's head. All those ids have one genesis hash, so none names another network's store.

**Limit.** If 0.5.0 has left two stores, they are not merged, and each id of theirs opens its own, as before.

**Test.** `TestStoreWithTheNetworkIDOfAHandoverIsFoundWithAnotherID`.
