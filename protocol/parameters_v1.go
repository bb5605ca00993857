package protocol

// CountDefined returns the number of parameters that p's rules version defines. Only those are
// encoded, hashed and voted on.
func (p *Parameters) CountDefined() Parameter { return p.GetRules().ParameterCount }

// upgradeValuesV1 holds the value that each later parameter takes when a chain leaves rules version 1.
// These values are part of the rules and must never change.
var upgradeValuesV1 = Parameters{
	SuspensionBasisPoints:      1_000,
	NoticeBlocks:               28_800,
	AdmissionBasisPoints:       1_000,
	FreezeBlocks:               1_200,
	AccountsMax:                2_000_000,
	OrdersMax:                  3_000_000,
	SnapshotIntervalBlocks:     1_000,
	SnapshotIntervalOperations: 500_000,
	CheckpointIntervalBlocks:   10,
	WeightMax:                  0,
	ClosingNoticeBlocks:        864_000,
}

// ResetUndefined gives each parameter that p's rules version does not define the value that an upgrade gives it.
func (p *Parameters) ResetUndefined() {
	copy(p[p.CountDefined():], upgradeValuesV1[p.CountDefined():])
}
