package apiload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// sampledAccountCount is the number of accounts whose orders and payouts are listed before the run.
const sampledAccountCount = 1000

// subjectKind says what fills the placeholder of a route's path.
type subjectKind string

const (
	subjectNone        subjectKind = "none"
	subjectMarket      subjectKind = "market"
	subjectAccount     subjectKind = "account"
	subjectOrder       subjectKind = "open order"
	subjectPayout      subjectKind = "payout"
	subjectTransaction subjectKind = "transaction"
	subjectHeight      subjectKind = "block"
)

// subjects holds existing things to ask about, as they appear in a path.
type subjects map[subjectKind][]string

// pickSubject is uniform half of the time, which defeats caches, and otherwise Zipf-distributed,
// which makes the first few subjects hot.
func (s subjects) pickSubject(random *rand.Rand, kind subjectKind) string {
	candidates := s[kind]
	if random.IntN(2) == 0 {
		return candidates[random.IntN(len(candidates))]
	}
	return candidates[rand.NewZipf(random, 1.1, 1, uint64(len(candidates)-1)).Uint64()]
}

func discoverSubjects(ctx context.Context, node *target, config Config) (subjects, error) {
	// Owners stay text: parsing a million addresses would take longer than most runs.
	genesis, err := fetchJSON[struct {
		protocol.Catalog
		Allocations []struct{ Owner string }
	}](ctx, node, "/v1/genesis")
	if err != nil {
		return nil, err
	}
	if len(genesis.Allocations) == 0 || genesis.Validate() != nil {
		return nil, errors.New("the node's genesis has no allocations or no valid catalog, so there are no accounts to ask about")
	}
	found := subjects{subjectNone: {""}}
	for _, allocation := range genesis.Allocations {
		found[subjectAccount] = append(found[subjectAccount], allocation.Owner)
	}
	for market := range protocol.MarketID(len(genesis.Markets)) {
		found[subjectMarket] = append(found[subjectMarket], strings.ReplaceAll(genesis.FormatMarket(market), "/", "-"))
	}
	if err := errors.Join(found.sampleAccounts(ctx, node, config.Seed), found.sampleChain(ctx, node)); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(
		config.Routes,
		func(name string) bool { return len(found[routes[name].subject]) == 0 },
	); index >= 0 {
		name := config.Routes[index]
		return nil, fmt.Errorf("route %s needs an existing %s and none was found; let the network trade first",
			name, routes[name].subject)
	}
	return found, nil
}

// appendListed adds one subject for each item of the list at path.
func appendListed[T any](
	ctx context.Context,
	node *target,
	path string,
	found subjects,
	kind subjectKind,
	format func(T) string,
) error {
	page, err := fetchJSON[api.Page[T]](ctx, node, path)
	for _, item := range page.Items {
		found[kind] = append(found[kind], format(item))
	}
	return err
}

func (s subjects) sampleAccounts(ctx context.Context, node *target, seed uint64) (err error) {
	random := rand.New(rand.NewPCG(seed, 1))
	for count := 0; count < min(sampledAccountCount, 4*len(s[subjectAccount])) && err == nil; count++ {
		owner := s.pickSubject(random, subjectAccount)
		formatOrder := func(order api.Order) string { return fmt.Sprintf("%s/orders/%d", owner, order.ID) }
		err = errors.Join(
			appendListed(ctx, node, "/v1/accounts/"+owner+"/orders?limit=20", s, subjectOrder, formatOrder),
			appendListed(ctx, node, "/v1/accounts/"+owner+"/payouts?limit=5", s, subjectPayout, func(payout api.Payout) string {
				return payout.ID.String()
			}))
	}
	return err
}

func (s subjects) sampleChain(ctx context.Context, node *target) error {
	return errors.Join(
		appendListed(ctx, node, "/v1/markets/"+s[subjectMarket][0]+"/trades?limit=1000", s, subjectTransaction,
			func(trade api.Trade) string { return trade.TransactionID.String() }),
		appendListed(ctx, node, "/v1/attestations?limit=100", s, subjectHeight,
			func(final protocol.Checkpoint) string { return strconv.FormatUint(final.Height, 10) }))
}
