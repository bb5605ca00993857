package registry

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// The stage of the next rotation, as encoded.
const (
	rotationNone = iota
	rotationSealed
	rotationUnconfirmed
)

func (r *Registry) computeHashV1(common []byte) ledger.Hash {
	if r.AwaitsConfirmation() {
		common = codec.AppendUint(common, r.dueHeight)
	}
	return ledger.ComputeDigest("kaldera/registry", r.chainID, r.active.digest[:], r.Sealing().digest[:], common)
}

func (r *Registry) appendExtensionV1(buffer []byte) []byte {
	buffer = r.active.appendTo(buffer)
	switch {
	case len(r.pending) > 0:
		return r.Sealing().appendTo(append(buffer, rotationSealed))
	case r.AwaitsConfirmation():
		return codec.AppendUint(append(buffer, rotationUnconfirmed), r.dueHeight)
	default:
		return append(buffer, rotationNone)
	}
}

func (r *Registry) readExtensionV1(reader *codec.Reader) {
	r.active = readSet(reader, 0, nil, false)
	stage := reader.ReadUint8()
	switch stage {
	case rotationNone:
	case rotationSealed:
		r.pending = []*Set{readSet(reader, 0, nil, false)}
		// computeHash relies on this check to tell a pending set from the active one.
		if r.Sealing().Version != r.active.Version+1 {
			reader.Failf("pending set has version %d, expected %d", r.Sealing().Version, r.active.Version+1)
		}
	case rotationUnconfirmed:
		r.dueHeight = reader.ReadUint()
		if r.dueHeight == 0 {
			reader.Failf("a rotation is due since height 0")
		}
	default:
		reader.Failf("rotation stage %d is unknown", stage)
	}
}

func (o *Operator) setApprovedBondsV1() {
	if o.IsApproved {
		o.ApprovedBond = approvedBondV1
	}
	for index := range o.Approvals {
		o.Approvals[index].Bond = approvedBondV1
	}
}
