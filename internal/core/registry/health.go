package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// heartbeatDelayBlocks separates the final height that a current node reports from the block
	// that includes the report.
	heartbeatDelayBlocks = ledger.FinalityDepth + 1
	// recentHashCount covers every height that a heartbeat within the lag limit can report.
	recentHashCount = heartbeatDelayBlocks + protocol.LagBlocksLimit
	// returnHeartbeatCount is the number of healthy intervals after which a suspended signer may
	// return. A slow node that has just loaded a snapshot lags again sooner than that.
	returnHeartbeatCount = 3
)

// Health is what the ledger shows of a node.
type Health uint8

// The health of a node. Every value but Silent counts as live.
const (
	Silent Health = iota
	Healthy
	Lagging
	// Diverged means that the node reported a state hash other than the replayed one.
	Diverged
)

func (h Health) String() string { return [...]string{"silent", "healthy", "lagging", "diverged"}[h] }

func (r *Registry) applyHeartbeat(operator *Operator, heartbeat protocol.Heartbeat) protocol.Reason {
	if heartbeat.FinalHeight >= r.height || heartbeat.StateHash.IsZero() {
		return protocol.ReasonInvalidHeartbeat
	}
	// A fork can move a heartbeat to an earlier block, so the distance may be below the usual delay.
	lagBlocks := max(r.height-heartbeat.FinalHeight, heartbeatDelayBlocks) - heartbeatDelayBlocks
	health := Healthy
	if lagBlocks > r.parameters[protocol.LagBlocksMax] {
		health = Lagging
	} else if heartbeat.StateHash != r.recentHashes[heartbeat.FinalHeight%recentHashCount] {
		health = Diverged
	}
	previous := r.GetHealth(operator)
	operator = r.modifyOperator(operator)
	if previous == Silent || (previous == Healthy) != (health == Healthy) {
		operator.HealthSinceHeight = r.height
	}
	operator.ReportedHealth, operator.HeartbeatHeight, operator.LagBlocks = health, r.height, lagBlocks
	return protocol.ReasonNone
}

// computeLiveWindow returns for how many blocks a heartbeat counts. One may be lost without effect.
func (r *Registry) computeLiveWindow() uint64 {
	return r.parameters[protocol.HeartbeatIntervalBlocks] * 5 / 2
}

// GetHealth returns the health of one of r's operators.
func (r *Registry) GetHealth(operator *Operator) Health {
	if r.height-operator.HeartbeatHeight > r.computeLiveWindow() {
		return Silent
	}
	return operator.ReportedHealth
}

// SumWeights returns the weight of the members of set that are live, and of those that are healthy.
func (r *Registry) SumWeights(set *Set) (liveWeight, healthyWeight uint64) {
	weights := r.sumWeightsByHealth(set)
	return weights[Healthy] + weights[Lagging] + weights[Diverged], weights[Healthy]
}

func (r *Registry) sumWeightsByHealth(set *Set) (weights [Diverged + 1]uint64) {
	for _, operator := range r.operators {
		weights[r.GetHealth(operator)] += set.GetWeight(operator.Owner)
	}
	return weights
}

// isPersistentlyUnhealthy reports whether operator has been unhealthy for long enough to be suspended.
//
// An outage must not shrink the set. So silence is counted from the end of the last outage, and
// must last two live windows: by then every node that failed at the same time counts as silent too.
func (r *Registry) isPersistentlyUnhealthy(operator *Operator) bool {
	switch health := r.GetHealth(operator); {
	case health == Healthy || r.outageHeight == r.height:
		return false
	case health == Silent:
		silentBlocks := r.height - max(operator.HeartbeatHeight, r.outageHeight)
		return silentBlocks > max(r.parameters[protocol.SilenceBlocks], 2*r.computeLiveWindow())
	default:
		// One unhealthy heartbeat may come from a node that is catching up; a later one confirms it.
		return operator.HeartbeatHeight-operator.HealthSinceHeight >= r.parameters[protocol.HeartbeatIntervalBlocks]/2
	}
}

func (r *Registry) isHealthyEnoughToJoin(operator *Operator) bool {
	healthyBlocks := operator.HeartbeatHeight - operator.HealthSinceHeight
	return r.GetHealth(operator) == Healthy && (operator.CooldownEndHeight == 0 ||
		healthyBlocks >= returnHeartbeatCount*r.parameters[protocol.HeartbeatIntervalBlocks])
}

// CountAbsentBlocks returns for how long one of r's operators has not been healthy.
func (r *Registry) CountAbsentBlocks(operator *Operator) uint64 {
	switch {
	case r.GetHealth(operator) == Healthy:
		return 0
	case operator.ReportedHealth == Lagging || operator.ReportedHealth == Diverged:
		return r.height - operator.HealthSinceHeight
	default:
		return r.height - operator.HeartbeatHeight
	}
}
