package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// RequiredGain is the least that a replica must save to receive the leadership. It must also save its cost divided by gainDivisor.
	RequiredGain = 10 * time.Millisecond
	gainDivisor  = 10
	// A replica must be nearer for nearerTicksMin without a pause. One that has led before needs returnTicksMin, so that a
	// replica which fails again and again takes the leadership at most once a minute.
	nearerTicksMin = 3 * ElectionTicks
	returnTicksMin = 60 * ElectionTicks
	// suggestionAgeTicksMax is the longest pause between two calls of SuggestLeaders.
	suggestionAgeTicksMax = 3 * ElectionTicks
)

// Distances is what one replica has measured. The zero value stands for a replica that does not answer.
type Distances struct {
	Replicas Paths `json:"replicas"`
	// Signers holds the shortest round trip of each signing key's latest connection.
	Signers map[ledger.PublicKey]time.Duration `json:"signers_ns"`
}

// ListNearerReplicas returns the replicas, best first, under which a payout would be quicker than under the leader. distances is
// indexed by replica. The cost of a leader is its round trip to a majority of the replicas, plus that to a threshold of custody's seats.
//
// A seat can distort only its own round trips. So the leader is charged for the threshold less the heaviest seat, and a candidate
// for the threshold plus that seat. Whatever one seat does, each move then lowers the true cost, and none is ever reversed.
func ListNearerReplicas(leaderIndex int, distances []Distances, custody ledger.Account) (indexes []int) {
	authority := custody.Authority
	margin := slices.MaxFunc(authority.Keys, func(a, b ledger.WeightedKey) int { return cmp.Compare(a.Weight, b.Weight) }).Weight
	leaderCost := computeCost(leaderIndex, distances, custody, authority.Threshold-min(margin, authority.Threshold))
	costs := make([]time.Duration, len(distances))
	for index := range distances {
		costs[index] = computeCost(index, distances, custody, authority.Threshold+margin)
		if leaderCost < unreachable && leaderCost-costs[index] >= max(RequiredGain, costs[index]/gainDivisor) {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	return indexes
}

// computeCost returns the round trips of the replica at index to a majority and to seats of weightMin. Every replica forwards
// to the leader, so a seat is as near as the shortest way through any of them.
func computeCost(index int, distances []Distances, custody ledger.Account, weightMin uint64) time.Duration {
	type seat struct {
		roundTrip time.Duration
		weight    uint64
	}
	var seats []seat
	for _, key := range custody.Authority.Keys {
		seats = append(seats, seat{unreachable, key.Weight})
	}
	paths := distances[index].Replicas
	paths[index] = Path{IsAnswering: true}
	for via, measured := range distances {
		for key, roundTrip := range measured.Signers {
			if seatIndex, found := custody.Authority.FindSeat(key, custody.Substitutes); found {
				seats[seatIndex].roundTrip = min(seats[seatIndex].roundTrip, paths[via].getRoundTrip()+roundTrip)
			}
		}
	}
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	var weight uint64
	for _, nearest := range seats {
		if weight += nearest.weight; weight >= weightMin {
			return distances[index].Replicas.computeMajorityRoundTrip(len(distances)) + nearest.roundTrip
		}
	}
	return unreachable
}

// suggestion holds the results of ListNearerReplicas in one term.
type suggestion struct {
	term        uint64
	indexes     []int
	arrivalTick int
	// startTicks holds, for each of indexes, the tick since which every result has named it.
	startTicks [IndexCount]int
}

// SuggestLeaders receives a result of ListNearerReplicas, about once a second.
func (n *Node) SuggestLeaders(indexes []int) {
	previous, next := n.suggestion, suggestion{term: n.raft.BasicStatus().GetTerm(), indexes: indexes, arrivalTick: n.tickCount}
	for _, index := range indexes {
		next.startTicks[index] = n.tickCount
		if n.isSuggestionCurrent() && slices.Contains(previous.indexes, index) {
			next.startTicks[index] = previous.startTicks[index]
		}
	}
	n.suggestion = next
}

func (n *Node) isSuggestionCurrent() bool {
	return n.suggestion.term == n.raft.BasicStatus().GetTerm() && n.tickCount-n.suggestion.arrivalTick <= suggestionAgeTicksMax
}

// checkPlacement runs when an entry has been applied, so that a handover interrupts no block.
func (n *Node) checkPlacement() {
	if !n.isSuggestionCurrent() {
		return
	}
	for _, index := range n.suggestion.indexes {
		ticksMin := nearerTicksMin
		if n.storage.hasLed[index] {
			ticksMin = returnTicksMin
		}
		if n.suggestion.arrivalTick-n.suggestion.startTicks[index] >= ticksMin && n.isEligible(index, n.storage.config.getSlowDiskTicks()) {
			n.handOver(index, "the successor is nearer to the signers")
			return
		}
	}
}
