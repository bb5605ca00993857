package registry

// rulesV2 replays the blocks of rules version 2. It overrides each method of currentRules that has changed
// since. Its behaviour and encoding must never change.
type rulesV2 struct{ currentRules }
