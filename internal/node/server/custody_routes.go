package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

func (s *Server) registerCustodyRoutes() {
	const tag = "Custody"
	registerOperation(s, tag, s.getLimit,
		operation{fromState, "GET /v1/limit", "get-limit", "The limit and the funds that it covers or does not"})
	registerOperation(s, tag, s.listLimitSamples,
		operation{fromHistory, "GET /v1/limit/history", "list-limit-samples", "The limit and the funds held over time"})
	registerOperation(s, tag, s.getReserves,
		operation{fromLedger, "GET /v1/reserves", "get-reserves", "Custody's coins, its debts and the bonds that secure them"})
	registerOperation(s, tag, s.getQueue,
		operation{fromHistory, "GET /v1/queue", "get-queue", "Unpaid refunds and withdrawals"})
	registerOperation(s, tag, s.getSigners,
		operation{fromState, "GET /v1/signers", "get-signers", "The signer set and every operator"})
	registerOperation(s, tag, s.getOperator,
		operation{fromState, "GET /v1/operators/{address}", "get-operator", "One operator, by owner or signing address"})
}

type limitInput struct {
	HeightInput
	Account ledger.Address `query:"account" doc:"Also report account_held_value for this address."`
}

func (s *Server) getLimit(_ context.Context, input *limitInput) (api.Limit, error) {
	var signers *registry.Registry
	var account exchange.Account
	exposure, asOf, err := readState(s, input.MinHeight, func(state *exchange.State) event.Exposure {
		signers, account = state.Signers(), state.GetAccount(input.Account)
		return state.GetExposure()
	})
	if err != nil {
		return api.Limit{}, err
	}
	renderer := s.newRenderer(asOf)
	limit := renderer.RenderLimit(asOf, exposure, signers)
	if !input.Account.IsZero() {
		limit.AccountHeldValue = renderer.FormatHeldValue(account, exposure)
	}
	return limit, nil
}

type limitSamplesInput struct {
	ListInput
	Step uint64 `query:"step" default:"1" minimum:"1" maximum:"1000000" doc:"The blocks between samples."`
}

func (s *Server) listLimitSamples(ctx context.Context, input *limitSamplesInput) (api.Page[api.LimitSample], error) {
	return listHistory(ctx, s, &input.ListInput, history.ClassBlocks, render.Renderer.RenderLimitSample,
		func(view *history.View, query history.PageQuery) history.Page[history.Block] {
			return view.SampleBlocks(input.Step, query)
		})
}

type queueInput struct {
	HeightInput
	Limit int `query:"limit" default:"100" minimum:"1" maximum:"1000" doc:"The number of payouts to list."`
}

func (q *queueInput) getExtraCost() int { return q.Limit / itemsPerCost }

func (s *Server) getQueue(ctx context.Context, input *queueInput) (api.Queue, error) {
	return readHistory(ctx, s, input.MinHeight, func(r *historyReader) (api.Queue, error) {
		var stats payout.Stats
		var batches []*payout.Batch
		var locations []payout.Location
		var deferrals []payout.Deferral
		r.readState(func(state *exchange.State) {
			outbox := state.Payouts()
			stats, batches, locations = outbox.GetStats(), outbox.Outstanding(), copyLocations(outbox, input.Limit)
			deferrals = copyDeferrals(outbox, input.Limit)
		})
		status := s.getNodeStatus()
		if status.State == api.StateLive && status.Head.BlockHash != r.asOf.BlockHash {
			return api.Queue{}, newBehindError(r.asOf.Height, status.Head.Height)
		}
		if status.ChainSettlement != nil && status.ChainSettlement.State == "" && status.State != api.StateHalted {
			return api.Queue{}, render.NewError(api.CodeSyncing,
				"this node has just continued from a saved state, and cannot yet tell why a batch is late; retry or use another node")
		}
		unpaidCount := stats.QueuedLimitRefunds + stats.QueuedOthers + stats.OutstandingTransfers
		return api.Queue{
			AsOf: r.asOf, LimitRefundCount: stats.QueuedLimitRefunds, WithdrawalCount: stats.QueuedOthers,
			SealedCount: stats.OutstandingTransfers, Batches: render.MapList(batches, r.RenderBatch),
			AcceptedCount: stats.AcceptedCount, RefusedCount: stats.RefusedCount,
			Deferred: render.MapList(deferrals, func(deferral payout.Deferral) api.Payout {
				return r.RenderDeferredPayout(r.findCause(deferral.Payout), &deferral)
			}),
			Settlement:  *cmp.Or(status.ChainSettlement, &status.Settlement),
			History:     r.view.GetCoverage(history.ClassFunds),
			DrainBlocks: (unpaidCount + ledger.TransfersPerBlockMax - 1) / ledger.TransfersPerBlockMax,
			Next: render.MapList(locations, func(location payout.Location) api.Payout {
				return r.RenderUnpaidPayout(r.findCause(location.Payout), location)
			}),
		}, nil
	})
}

// copyLocations returns the first countMax unpaid payouts, of which the sealed ones come first.
func copyLocations(outbox *payout.Outbox, countMax int) (locations []payout.Location) {
	for owed := range outbox.All() {
		if len(locations) == countMax {
			break
		}
		locations = append(locations, payout.Location{Payout: owed, TransfersAhead: len(locations)})
	}
	unassigned := locations
	for _, batch := range outbox.Outstanding() {
		for range min(len(batch.Payouts), len(unassigned)) {
			unassigned[0].Batch, unassigned = batch, unassigned[1:]
		}
	}
	return locations
}

func copyDeferrals(outbox *payout.Outbox, countMax int) []payout.Deferral {
	deferrals := outbox.ListAccepted()
	for refused := range outbox.ScanRefused {
		if deferrals = append(deferrals, refused); len(deferrals) >= countMax {
			break
		}
	}
	return deferrals[:min(len(deferrals), countMax)]
}

type signersInput struct{ HeightInput }

func (*signersInput) getExtraCost() int { return registry.OperatorsMax / itemsPerCost }

func (s *Server) getSigners(_ context.Context, input *signersInput) (api.Signers, error) {
	view, err := s.readSigners(input.MinHeight)
	if err != nil {
		return api.Signers{}, err
	}
	rendered := view.RenderSigners(view.asOf, view.signers, render.MapList(view.signers.Operators(), view.renderOperator))
	rendered.Theft = view.theft
	return rendered, nil
}

func (s *Server) getOperator(_ context.Context, input *accountInput) (api.OperatorLookup, error) {
	view, err := s.readSigners(input.MinHeight)
	if err != nil {
		return api.OperatorLookup{}, err
	}
	index := slices.IndexFunc(view.signers.Operators(), func(operator *registry.Operator) bool {
		return operator.Owner == input.Address ||
			(!operator.SigningKey.IsZero() && operator.SigningKey.Address() == input.Address)
	})
	if index < 0 {
		return api.OperatorLookup{}, render.NewError(api.CodeNotFound,
			"no operator has the owner or signing address %s as of block %d", input.Address, view.asOf.Height)
	}
	return api.OperatorLookup{AsOf: view.asOf, Operator: view.renderOperator(view.signers.Operators()[index])}, nil
}
