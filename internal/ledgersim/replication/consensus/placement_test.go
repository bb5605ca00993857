package consensus_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// placedSigners is an account whose seats have equal weights. Seat i has the key with the first byte i, and is in regions[i].
type placedSigners struct {
	custody ledger.Account
	regions []int
}

func newPlacedSigners(countsByRegion ...int) placedSigners {
	signers := placedSigners{custody: ledger.Account{Authority: &ledger.Authority{}}}
	for region, count := range countsByRegion {
		signers.regions = append(signers.regions, slices.Repeat([]int{region}, count)...)
	}
	for index := range signers.regions {
		signers.custody.Authority.Keys = append(signers.custody.Authority.Keys, ledger.WeightedKey{Key: ledger.PublicKey{byte(index)}, Weight: 1})
	}
	signers.custody.Authority.Threshold = uint64(len(signers.regions)*7/10 + 1)
	return signers
}

func getRegionRoundTrip(first, second int) time.Duration {
	return 2 * time.Duration(regionDelaysMs[first][second]) * time.Millisecond
}

func (s placedSigners) measureDistances(replicaRegions ...int) []consensus.Distances {
	distances := make([]consensus.Distances, len(replicaRegions))
	for index, region := range replicaRegions {
		for other, otherRegion := range replicaRegions {
			distances[index].Replicas[other] = consensus.Path{IsAnswering: other != index, RoundTripMin: getRegionRoundTrip(region, otherRegion)}
		}
		distances[index].Signers = map[ledger.PublicKey]time.Duration{}
		for seatIndex, seatRegion := range s.regions {
			distances[index].Signers[ledger.PublicKey{byte(seatIndex)}] = getRegionRoundTrip(region, seatRegion)
		}
	}
	return distances
}

func TestNearerReplicasOfTheReferenceNetworks(t *testing.T) {
	fast, standard := newPlacedSigners(25, 25, 25, 25), newPlacedSigners(36, 35, 29)
	for leaderIndex, expected := range [][]int{nil, {0, 4, 3}, {0, 4, 3, 1}, {0, 4}, nil} {
		distances := fast.measureDistances(regionA, regionB, regionC, regionD, regionA)
		require.Equal(t, expected, consensus.ListNearerReplicas(leaderIndex, distances, fast.custody))
		for index, measured := range distances { // Each signer uses only the replicas of its region.
			for seatIndex, region := range fast.regions {
				if region != index%4 {
					delete(measured.Signers, ledger.PublicKey{byte(seatIndex)})
				}
			}
		}
		require.Equal(t, expected, consensus.ListNearerReplicas(leaderIndex, distances, fast.custody))
	}
	for leaderIndex, expected := range [][]int{nil, nil, {0, 1}} {
		require.Equal(t, expected, consensus.ListNearerReplicas(leaderIndex, standard.measureDistances(regionA, regionB, regionC), standard.custody))
	}
}

func TestNoReplicaIsNearerWithoutAThresholdOfMeasuredSeats(t *testing.T) {
	signers := newPlacedSigners(25, 25, 25, 25)
	signers.regions = signers.regions[:70]
	require.Equal(t, nil, consensus.ListNearerReplicas(2, signers.measureDistances(regionA, regionB, regionC), signers.custody))
}

func TestOneLyingSeatCausesOnlyMovesThatLowerTheTrueCost(t *testing.T) {
	random, moveCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		signers := newPlacedSigners(1+random.IntN(4), 1+random.IntN(4), random.IntN(4), random.IntN(4))
		replicaRegions := random.Perm(4)[:3]
		distances := signers.measureDistances(replicaRegions...)
		computeTrueCost := func(index int) time.Duration {
			var roundTrips []time.Duration
			for _, region := range signers.regions {
				roundTrips = append(roundTrips, getRegionRoundTrip(replicaRegions[index], region))
			}
			slices.Sort(roundTrips)
			paths := distances[index].Replicas
			return roundTrips[signers.custody.Authority.Threshold-1] + min(paths[(index+1)%3].RoundTripMin, paths[(index+2)%3].RoundTripMin)
		}
		liar, leaderIndex := ledger.PublicKey{byte(random.IntN(len(signers.regions)))}, random.IntN(3)
		for _, measured := range distances {
			measured.Signers[liar] = time.Duration(random.IntN(2)) * time.Second
		}
		for _, index := range consensus.ListNearerReplicas(leaderIndex, distances, signers.custody) {
			if moveCount++; computeTrueCost(index) >= computeTrueCost(leaderIndex) {
				t.Fatalf("seat %d of %v moves the leader from index %d to %d of regions %v", liar[0], signers.regions, leaderIndex, index, replicaRegions)
			}
		}
	}
	if moveCount == 0 {
		t.Error("no case moved the leader")
	}
}

func (c *cluster) placeLeaderByDistance() {
	signers := newPlacedSigners(25, 25, 25, 25)
	c.suggestLeaders = func(own *replica) []int {
		distances := signers.measureDistances(c.regions...)
		for index, r := range c.replicas {
			if distances[index].Replicas = r.measurePaths(); r != own && !own.measurePaths()[index].IsAnswering {
				distances[index] = consensus.Distances{}
			}
		}
		return consensus.ListNearerReplicas(own.index, distances, signers.custody)
	}
}

func TestLeadershipMovesToRegionAOnceAndDelaysOneBlock(t *testing.T) {
	c := newFastCluster(t, 0, regionC)
	c.placeLeaderByDistance()
	termCount, firstIndex := len(c.leaderByTerm), len(c.published)
	c.runFor(130_000)
	require.Equal(t, regionA, c.regions[c.findLeader().index])
	require.Equal(t, termCount+1, len(c.leaderByTerm))
	for _, published := range c.published[firstIndex:] {
		if gapMs := published.head.TimestampMs - published.head.parent.TimestampMs; gapMs > 600 {
			t.Errorf("block %d follows its parent by %d ms, expected at most 600", published.head.Height, gapMs)
		}
	}
}

func TestRegionThatFailsRepeatedlyDoesNotRegainTheLeadership(t *testing.T) {
	c := newFastCluster(t, 0, regionA)
	c.placeLeaderByDistance()
	failRegionA := func() {
		c.replicas[0].cutOffRegion()
		c.runFor(5000)
		c.isCut = [consensus.IndexCount][consensus.IndexCount]bool{}
		c.runFor(20_000)
	}
	failRegionA() // Its other replica has not led yet.
	failRegionA()
	termCount := len(c.leaderByTerm)
	for range 3 {
		failRegionA()
	}
	require.Equal(t, regionD, c.regions[c.findLeader().index])
	require.Equal(t, termCount, len(c.leaderByTerm))
	c.runFor(50_000)
	require.Equal(t, regionA, c.regions[c.findLeader().index])
}
