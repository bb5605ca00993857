package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/peer"
)

const (
	offersTimeout = 3 * time.Second
	// offersGracePeriod is how long the slower half of the endpoints may take once there is a usable offer.
	offersGracePeriod = 300 * time.Millisecond
	// stateGrowthBytesMax is about three times what a state can grow between snapshots at the default intervals.
	stateGrowthBytesMax = 64 << 20
)

// candidate is an offer with verified attestations.
type candidate struct {
	offer
	endpoint string
}

// answer is what one endpoint offers. The zero value stands for nothing.
type answer struct {
	// largestStateBytes also covers the offers that are too old or lack attestations.
	largestStateBytes uint64
	// candidate is the newest acceptable offer, or nil.
	candidate *candidate
}

// collectAnswers waits for more than half of the endpoints, so that the fastest one does not alone decide
// which sizes are plausible.
func (s *Service) collectAnswers(ctx context.Context, request *FetchRequest) (answers []answer) {
	ctx, cancel := context.WithTimeout(ctx, offersTimeout)
	defer cancel()
	results := make(chan answer)
	for _, endpoint := range request.Endpoints {
		go func() {
			result, err := queryOffers(ctx, request, endpoint)
			if result.candidate == nil {
				s.store.logger.Debug("peer offers no usable snapshot", "endpoint", endpoint, "error", err)
			}
			results <- result
		}()
	}
	hasCandidate := false
	for index := range request.Endpoints {
		if result := <-results; result.largestStateBytes > 0 {
			answers, hasCandidate = append(answers, result), hasCandidate || result.candidate != nil
		}
		if hasCandidate && index >= len(request.Endpoints)/2 {
			time.AfterFunc(offersGracePeriod, cancel)
		}
	}
	return answers
}

// queryOffers returns endpoint's answer, together with the reasons for which it skipped offers.
func queryOffers(ctx context.Context, request *FetchRequest, endpoint string) (result answer, err error) {
	stream, err := sendRequest(ctx, request, endpoint, listRequestHeight, time.Now().Add(offersTimeout))
	if err != nil {
		return answer{}, err
	}
	encoded, err := peer.ReadFrame(stream, offersBytesMax)
	if err != nil {
		return answer{}, err
	}
	offers, err := decodeOffers(encoded)
	if err != nil {
		return answer{}, err
	}
	for _, offer := range offers {
		result.largestStateBytes = max(result.largestStateBytes, offer.stateBytes)
		if result.candidate != nil || offer.checkpoint.Height < request.GetHeightMin() {
			continue
		}
		failure := request.VerifyAttestations(offer.checkpoint, offer.attestations)
		if err = errors.Join(err, failure); failure == nil {
			result.candidate = &candidate{offer, endpoint}
		}
	}
	return result, err
}

// selectCandidates returns the candidates with a plausible size, newest first. Sizes are not attested, but honest
// nodes have the same states and so offer the same sizes: the median is honest unless half of the answers lie.
func selectCandidates(answers []answer) (candidates []candidate) {
	if len(answers) == 0 {
		return nil
	}
	bySize := slices.SortedFunc(slices.Values(answers), func(a, b answer) int {
		return cmp.Compare(a.largestStateBytes, b.largestStateBytes)
	})
	medianBytes := bySize[(len(bySize)-1)/2].largestStateBytes
	for _, answer := range answers {
		if answer.candidate != nil && answer.candidate.stateBytes <= medianBytes+stateGrowthBytesMax {
			candidates = append(candidates, *answer.candidate)
		}
	}
	computeDeviation := func(c candidate) uint64 { return max(c.stateBytes, medianBytes) - min(c.stateBytes, medianBytes) }
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(
			cmp.Compare(b.checkpoint.Height, a.checkpoint.Height),
			cmp.Compare(computeDeviation(a), computeDeviation(b)),
		)
	})
	return candidates
}
