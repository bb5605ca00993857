package registry

// rulesV3 replays the blocks of rules version 3. It overrides each method of currentRules that has changed
// since. Its behaviour and encoding must never change.
type rulesV3 struct{ currentRules }
