package protocol

// KeyRotationRulesVersion is the first rules version with Rules.RotationRevokesGrants.
const KeyRotationRulesVersion = 5
