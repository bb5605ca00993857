package main

import (
	"maps"
	"reflect"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	voterCountMin, voterCountMax = 3, 5
	// firstRestoredBranch is the Header.Branch of epoch 1 before its first fork.
	firstRestoredBranch = 1 << 32
)

// checkHandovers requires that the producer key in force has signed each block, so that no retired key signs one, and that the
// network id outlasts a handover.
func (c *checker) checkHandovers(r *result) {
	for height := c.Genesis.Start.Height + 1; height <= c.lastHeight; height++ {
		block, parent := c.blocks[height], c.blocks[height-1]
		if !r.require(block.Handovers.StartsWith(parent.Handovers), "block %d drops a handover of its parent", height) || block.Handovers == "" {
			continue
		}
		r.evidence["blocks_of_later_keys"]++
		_, err := ledger.VerifyHeader(block.EncodeHeader(), c.Genesis.ChainID, c.Genesis.ProducerKey)
		r.require(err == nil, "block %d lacks the signature of the key in force: %v", height, err)
		if block.Handovers != parent.Handovers {
			r.evidence["handovers"]++
			r.require(block.Handovers.GetLast().Height == height, "block %d starts a key whose handover names block %d", height, block.Handovers.GetLast().Height)
		}
	}
	for received, network := range decodeResponses[api.Network](c.record, networkPath) {
		if c.hasBlock(network.Height, network.BlockHash) && c.blocks[network.Height].Handovers != "" {
			r.evidence["network_ids"]++
			r.require(network.NetworkID == c.Genesis.DescribeNetwork().ComputeID(), "%s: the network id has changed to %s", received, network.NetworkID)
		}
	}
}

// checkReplicaChanges requires one signed list of three to five voters for each version, and that no replica returns to an older one.
// checkReplicas and checkFailover cover the blocks meanwhile.
func (c *checker) checkReplicaChanges(r *result) {
	lists, latest := map[ledgerapi.ReplicasVersion][]ledgerapi.Replica{}, map[int]ledgerapi.ReplicasVersion{}
	for _, report := range c.membershipReports {
		r.evidence["reports"]++
		err := report.Verify(c.Genesis.ChainID, c.Genesis.ProducerKey)
		r.require(err == nil, "replica %d: %v", report.ReplicaIndex, err)
		voterCount := len(filterList(report.Replicas.Replicas, func(replica ledgerapi.Replica) bool { return !replica.IsLearner }))
		r.recordMax("voters_max", voterCount)
		r.require(voterCountMin <= voterCount && voterCount <= voterCountMax, "version %+v has %d voters", report.Version, voterCount)
		if earlier, found := lists[report.Version]; found {
			r.require(slices.Equal(earlier, report.Replicas.Replicas), "version %+v has two lists: %+v and %+v", report.Version, earlier, report.Replicas.Replicas)
		}
		r.require(!latest[report.ReplicaIndex].IsAfter(report.Version), "replica %d went back from version %+v to %+v", report.ReplicaIndex, latest[report.ReplicaIndex], report.Version)
		lists[report.Version], latest[report.ReplicaIndex] = report.Replicas.Replicas, report.Version
		r.evidence["versions"] = len(lists)
	}
}

// inferForksBeforeRestore returns a fork for each branch of epoch 0 after the first, because a restored ledger lists none of them.
func (c *checker) inferForksBeforeRestore() (forks []ledgerapi.Fork) {
	var headHeight uint64
	for _, block := range c.publications {
		if block.IsDisconnect || block.Branch >= firstRestoredBranch {
			continue
		}
		for uint64(len(forks)) < block.Branch {
			forks = append(forks, ledgerapi.Fork{FirstHeight: block.Height, TipHeight: headHeight + 1})
		}
		headHeight = max(headHeight, block.Height)
	}
	return forks
}

// checkRestores requires that the epoch never falls, and that a new one keeps each block that a replica had made final in an earlier one.
// The recorder's restores have a source with every block.
func (c *checker) checkRestores(r *result) {
	for height := c.Genesis.Start.Height + 1; height <= c.lastHeight; height++ {
		epoch, parentEpoch := c.blocks[height].GetEpoch(), c.blocks[height-1].GetEpoch()
		if !r.require(epoch >= parentEpoch, "block %d returns from epoch %d to %d", height, parentEpoch, epoch) || epoch == parentEpoch {
			continue
		}
		r.evidence["epochs"]++
		for _, block := range c.publications {
			if header := (ledger.Header{Branch: block.Branch}); !block.IsDisconnect && header.GetEpoch() < epoch {
				r.require(ledger.ComputeFinalHeight(block.Height) < height, "epoch %d starts at block %d, but replica %d had published block %d before it",
					epoch, height, block.ReplicaIndex, block.Height)
			}
		}
	}
}

// namedKey is a signing key that an owner has named in block height.
type namedKey struct {
	key    ledger.PublicKey
	height uint64
}

func (c *checker) collectNamedKeys() map[ledger.Address][]namedKey {
	keys := map[ledger.Address][]namedKey{}
	for final, operation := range decodeOperations[protocol.SetSigningKey](c) {
		keys[final.Sender] = append(keys[final.Sender], namedKey{operation.Key, final.height})
	}
	return keys
}

// listSigningKeys returns the genesis key of operator, and every key that its owner has named.
func (c *checker) listSigningKeys(operator protocol.GenesisOperator) []ledger.PublicKey {
	return append(convertList(c.namedKeys[operator.Owner], func(named namedKey) ledger.PublicKey { return named.key }), operator.SigningKey)
}

// findSeat returns the index of operator's key in authority.
func (c *checker) findSeat(authority *ledger.Authority, operator protocol.GenesisOperator) (index int, hasKey bool) {
	for _, key := range c.listSigningKeys(operator) {
		if index, hasKey = authority.FindKey(key); hasKey {
			break
		}
	}
	return index, hasKey
}

// checkSubstitutes requires that a rotation seats only keys that their owners have named, and that each substitute gets its seat.
// checkAuthorization and checkPayments cover the batches that the substitutes sign.
func (c *checker) checkSubstitutes(r *result) {
	for _, batch := range c.batches {
		if authority := batch.Operations[0].Authority; authority != nil && batch.Anchor.Height >= r.firstHeight {
			for _, seat := range authority.Keys {
				r.require(slices.ContainsFunc(c.namedKeys[seat.Owner], func(named namedKey) bool { return named.key == seat.Key && named.height < batch.height }) ||
					slices.ContainsFunc(c.Genesis.Operators, func(operator protocol.GenesisOperator) bool { return operator.SigningKey == seat.Key }),
					"block %d seats key %s, which its owner %s has not named", batch.height, seat.Key, seat.Owner)
			}
		}
	}
	for _, final := range c.transactions {
		for _, operation := range final.Operations {
			if substitute := operation.Substitute; substitute != nil {
				r.evidence["substitutes"]++
				index, isSeated := c.authorities[c.lastHeight].FindKey(substitute.Key)
				r.require(isSeated && c.authorities[c.lastHeight].Keys[index].Owner == final.Sender, "the substitute of %s from block %d never got its seat", final.Sender, final.height)
			}
		}
	}
}

// collectListings returns each listing vote that owners with the threshold of the genesis bonds have sent, and the block of the last of those.
func (c *checker) collectListings() map[protocol.ListingVote]uint64 {
	voteHeights, passed := map[protocol.ListingVote]map[ledger.Address]uint64{}, map[protocol.ListingVote]uint64{}
	for final, vote := range decodeOperations[protocol.ListingVote](c) {
		if voteHeights[vote] == nil {
			voteHeights[vote] = map[ledger.Address]uint64{}
		}
		voteHeights[vote][final.Sender] = final.height
	}
	for vote, heights := range voteHeights {
		for _, height := range slices.Sorted(maps.Values(heights)) {
			var support, total uint64
			for _, operator := range c.Genesis.Operators {
				if total += operator.Bond; heights[operator.Owner] != 0 && heights[operator.Owner] <= height {
					support += operator.Bond
				}
			}
			if 100*support > activeThresholdPercent*total {
				passed[vote] = height
				break
			}
		}
	}
	return passed
}

// checkListings requires that a catalog adds to the genesis exactly what passed votes have listed, from their activation on at the
// latest. checkBalances covers the initial supply.
func (c *checker) checkListings(r *result) {
	for received, network := range decodeResponses[api.Network](c.record, networkPath) {
		served, expected := network.Catalog, c.Genesis.Catalog
		expected.Assets, expected.Markets = slices.Clip(expected.Assets), slices.Clip(expected.Markets)
		if !c.hasBlock(network.Height, network.BlockHash) {
			continue
		}
		for vote, passedHeight := range c.listings { // The recorder's workloads list one token.
			if _, err := served.FindAsset(vote.Symbol); network.Height < passedHeight || (err != nil && network.Height < vote.ActivationHeight) {
				continue
			}
			r.evidence["catalogs_with_a_listing"]++
			token := protocol.AssetID(len(expected.Assets))
			expected.Assets = append(expected.Assets, protocol.Asset{Symbol: vote.Symbol, Decimals: vote.Token.Decimals, Issuer: vote.Token.Issuer, SupplyMax: vote.Token.SupplyMax})
			for coin, terms := range vote.Markets {
				if !terms.IsZero() {
					expected.Markets = append(expected.Markets, terms.NewMarket(token, protocol.AssetID(coin)))
				}
			}
		}
		r.require(reflect.DeepEqual(served, expected), "%s: the catalog has %d assets, and ends with %+v and %+v; expected %d, %+v and %+v", received,
			len(served.Assets), getLast(served.Assets), getLast(served.Markets), len(expected.Assets), getLast(expected.Assets), getLast(expected.Markets))
	}
}

func getLast[T any](list []T) []T { return list[max(len(list)-1, 0):] }
