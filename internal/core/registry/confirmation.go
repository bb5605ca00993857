package registry

import "github.com/kaldera-market/kaldera/protocol"

// confirmationBlocks is the number of blocks for which a healthy heartbeat confirms a rotation.
const confirmationBlocks = 3

// AwaitsConfirmation reports whether a rotation is due and waits for heartbeats. Every node then sends
// one in each block.
func (r *Registry) AwaitsConfirmation() bool { return r.dueHeight != 0 }

// electSet returns the set to rotate to, or nil. No rotation is outstanding.
//
// A failed node counts as live for 2.5 heartbeat intervals, and a sealed rotation cannot be withdrawn.
// So a set is elected only after its threshold has sent heartbeats since the rotation became due.
func (r *Registry) electSet() *Set {
	set, removed := r.proposeSet()
	switch {
	case set == nil:
		r.dueHeight = 0
	case r.dueHeight == 0:
		r.dueHeight = r.height
	case r.sumConfirmedWeight(set) >= set.Authority.Threshold:
		for _, operator := range removed {
			r.modifyOperator(operator).CooldownEndHeight = r.height + r.parameters[protocol.CooldownBlocks]
		}
		r.dueHeight = 0
		return set.markElected(r.active.Version+1, r.height)
	}
	return nil
}

// sumConfirmedWeight accepts an older heartbeat from a lagging member, which learns late that a
// rotation is due and until then keeps its usual interval.
func (r *Registry) sumConfirmedWeight(set *Set) (weight uint64) {
	for _, operator := range r.operators {
		health, isRecent := r.GetHealth(operator), r.height-operator.HeartbeatHeight < confirmationBlocks
		if operator.HeartbeatHeight > r.dueHeight && (health == Lagging || (health == Healthy && isRecent)) {
			weight += set.GetWeight(operator.Owner)
		}
	}
	return weight
}
