package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// heartbeatDelayBlocks separates the final height that a current node reports from the block
	// that includes the report.
	heartbeatDelayBlocks = ledger.FinalityDepth + 1
	// lagResolutionMs is the unit in which elections compare lags. A finer one would rank healthy nodes by their distance to the ledger.
	lagResolutionMs = 3 * ledger.SecondMs
	// returnHeartbeatCount is the number of healthy intervals after which a suspended signer may
	// return. A slow node that has just loaded a snapshot lags again sooner than that.
	returnHeartbeatCount = 3
	// sharedLagBlocksMax is the lag at a finality of seven heights. With a slower one, heartbeats expire before a block has them.
	sharedLagBlocksMax = 5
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

// HeartbeatRecord is what the heartbeats of one signing key have shown.
type HeartbeatRecord struct {
	// ReportedHealth is what the last heartbeat showed; Silent if the key has sent none.
	ReportedHealth Health
	// HeartbeatHeight is the block of the last heartbeat, or else the block that named the key.
	HeartbeatHeight uint64
	// HealthSinceHeight is the block of the first of the consecutive heartbeats that all were, or all
	// were not, healthy.
	HealthSinceHeight uint64
	LagBlocks         uint64
}

// countRecentHashes covers every height that a heartbeat can report within the largest value of protocol.LagBlocksMax.
func countRecentHashes(profile ledger.Profile) uint64 {
	_, lagBlocksMax := protocol.LagBlocksMax.ComputeRange(profile)
	return heartbeatDelayBlocks + lagBlocksMax
}

func (r *Registry) locateRecentHash(height uint64) *ledger.Hash {
	return &r.recentHashes[height%uint64(len(r.recentHashes))]
}

// applyHeartbeat records a heartbeat of key, which is operator's current key or one of its replaced keys.
func (r *Registry) applyHeartbeat(operator *Operator, key ledger.PublicKey, heartbeat protocol.Heartbeat) protocol.Reason {
	if heartbeat.FinalHeight >= r.height || heartbeat.StateHash.IsZero() {
		return protocol.ReasonInvalidHeartbeat
	}
	// A fork can move a heartbeat to an earlier block, so the distance may be below the usual delay.
	lagBlocks := max(r.height-heartbeat.FinalHeight, heartbeatDelayBlocks) - heartbeatDelayBlocks
	health := Healthy
	if !r.isLagHealthy(lagBlocks) {
		health = Lagging
	} else if heartbeat.StateHash != *r.locateRecentHash(heartbeat.FinalHeight) {
		health = Diverged
	}
	operator = r.modifyOperator(operator)
	if health == Diverged && r.Rules().RecordsFalseHeartbeats {
		operator.FalseHeartbeatHeight = r.height
	}
	r.recordHeartbeat(operator.GetKeyRecord(key), health, lagBlocks)
	return protocol.ReasonNone
}

// isLagHealthy reports whether a heartbeat may lag by lagBlocks. The shared lag is the least of the active seats that are not silent,
// so no coalition can raise it against one of them.
func (r *Registry) isLagHealthy(lagBlocks uint64) bool {
	lagBlocksMax := r.parameters[protocol.LagBlocksMax]
	if lagBlocks <= lagBlocksMax || !r.excusesSharedLag() {
		return lagBlocks <= lagBlocksMax
	}
	sharedLagBlocks := uint64(sharedLagBlocksMax)
	for _, operator := range r.operators {
		if record := operator.GetSeatRecord(r.active); r.active.GetKeyWeight(operator.Owner) > 0 && r.GetKeyHealth(record) != Silent {
			sharedLagBlocks = min(sharedLagBlocks, record.LagBlocks)
		}
	}
	return lagBlocks <= lagBlocksMax+sharedLagBlocks && heartbeatDelayBlocks+lagBlocks <= countRecentHashes(r.profile)
}

func (r *Registry) excusesSharedLag() bool { return r.Rules().ExcusesSharedLag && r.chainID.IsEVM() }

// isLagExcused reports whether the lagBlocks of a lagging heartbeat would be healthy now, or was healthy for an active seat. The shared
// lag changes at once, but each key's health changes only with its next heartbeat.
func (r *Registry) isLagExcused(lagBlocks uint64) bool {
	return r.excusesSharedLag() && (r.isLagHealthy(lagBlocks) || slices.ContainsFunc(r.operators, func(operator *Operator) bool {
		record := operator.GetSeatRecord(r.active)
		return record.LagBlocks >= lagBlocks && r.GetKeyHealth(record) == Healthy && r.active.GetKeyWeight(operator.Owner) > 0
	}))
}

func (r *Registry) recordHeartbeat(record *HeartbeatRecord, health Health, lagBlocks uint64) {
	if previous := r.GetKeyHealth(record); previous == Silent || (previous == Healthy) != (health == Healthy) {
		record.HealthSinceHeight = r.height
	}
	record.ReportedHealth, record.HeartbeatHeight, record.LagBlocks = health, r.height, lagBlocks
}

// roundLag rounds lagBlocks down to a multiple of lagResolutionMs.
func (r *Registry) roundLag(lagBlocks uint64) uint64 {
	return lagBlocks - lagBlocks%r.profile.CountBlocks(lagResolutionMs)
}

// computeLiveWindow returns for how many blocks a heartbeat counts. One may be lost without effect.
func (r *Registry) computeLiveWindow() uint64 {
	return r.parameters[protocol.HeartbeatIntervalBlocks] * 5 / 2
}

// GetHealth returns the health of the current key of one of r's operators.
func (r *Registry) GetHealth(operator *Operator) Health {
	return r.GetKeyHealth(&operator.HeartbeatRecord)
}

// GetKeyHealth returns the health that record shows at r's height.
func (r *Registry) GetKeyHealth(record *HeartbeatRecord) Health {
	if r.height-record.HeartbeatHeight > r.computeLiveWindow() {
		return Silent
	}
	return record.ReportedHealth
}

// GetSeatHealth returns the health of the key that has operator's seat in set. While that key is silent and the current
// key is a substitute that set accepts, it returns the health of the current key.
func (r *Registry) GetSeatHealth(operator *Operator, set *Set) Health {
	health := r.GetKeyHealth(operator.GetSeatRecord(set))
	if substitute, isSet := r.substitutes[operator.Owner]; health == Silent && isSet && substitute == operator.SigningKey && set.Authority.HasOwners() {
		return r.GetHealth(operator)
	}
	return health
}

// SumWeights returns the weight of the seats of set that are live, and of those that are healthy. Both are
// capped at set.TotalWeight, which excludes suspended keys.
func (r *Registry) SumWeights(set *Set) (liveWeight, healthyWeight uint64) {
	weights := r.sumWeightsByHealth(set)
	return min(weights[Healthy]+weights[Lagging]+weights[Diverged], set.TotalWeight), min(weights[Healthy], set.TotalWeight)
}

func (r *Registry) sumWeightsByHealth(set *Set) (weights [Diverged + 1]uint64) {
	for _, operator := range r.operators {
		weights[r.GetSeatHealth(operator, set)] += set.GetKeyWeight(operator.Owner)
	}
	return weights
}

// isPersistentlyUnhealthy reports whether a key has been unhealthy for long enough to be suspended.
//
// An outage must not shrink the set. So silence is counted from the end of the last outage, and
// must last two live windows: by then every node that failed at the same time counts as silent too.
func (r *Registry) isPersistentlyUnhealthy(record *HeartbeatRecord) bool {
	switch health := r.GetKeyHealth(record); {
	case health == Healthy || r.outageHeight == r.height || (health == Lagging && r.isLagExcused(record.LagBlocks)):
		return false
	case health == Silent:
		silentBlocks := r.height - max(record.HeartbeatHeight, r.outageHeight)
		return silentBlocks > max(r.parameters[protocol.SilenceBlocks], 2*r.computeLiveWindow())
	default:
		// One unhealthy heartbeat may come from a node that is catching up; a later one confirms it.
		return record.HeartbeatHeight-record.HealthSinceHeight >= r.parameters[protocol.HeartbeatIntervalBlocks]/2
	}
}

func (r *Registry) isHealthyEnoughToJoin(operator *Operator, record *HeartbeatRecord) bool {
	healthyBlocks := record.HeartbeatHeight - record.HealthSinceHeight
	return r.GetKeyHealth(record) == Healthy && (operator.CooldownEndHeight == 0 ||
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
