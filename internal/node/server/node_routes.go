package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *Server) registerNodeRoutes() {
	const tag = "Node"
	registerOperation(s, tag, s.getStatus,
		operation{fromState, "GET /v1/status", "get-status", "The node's state, height and halt evidence"})
	registerOperation(s, tag, s.getNetwork,
		operation{fromLedger, "GET /v1/network", "get-network", "Chain id, custody address, catalog and parameters"})

	genesis := operation{pattern: "GET /v1/genesis", id: "get-genesis", summary: "The genesis file"}
	s.api.OpenAPI().AddOperation(new(describeOperation[protocol.Genesis](s, tag, genesis)))
	s.registerHandler(genesis.pattern, costMax, func(writer http.ResponseWriter, request *http.Request) error {
		writer.Header().Set("Content-Type", "application/json")
		http.ServeFile(writer, request, s.options.GenesisFile)
		return nil
	})

	health := operation{pattern: "GET /healthz", id: "get-health", summary: "200 unless the node has halted, otherwise 503"}
	s.registerProbe(tag, health, func(api.Health) bool { return s.getNodeStatus().Halt == nil })
	isServing := func(node api.Health) bool { return node.State == api.StateLive && !node.Stale }
	// Custody freezes on all nodes at once. A load balancer must keep them, so that traders can still cancel.
	apiReadiness := operation{pattern: "GET /readyz/api", id: "get-api-readiness", summary: "200 if live and not stale, otherwise 503"}
	s.registerProbe(tag, apiReadiness, isServing)
	readiness := operation{pattern: "GET /readyz", id: "get-readiness", summary: "As /readyz/api, but 503 while custody is frozen or the node only replays the rules in force"}
	s.registerProbe(tag, readiness, func(node api.Health) bool {
		return isServing(node) && node.Settlement != api.SettlementFrozen && !s.getNodeStatus().IsReplayOnly
	})
}

// registerProbe adds a route that succeeds while isPassing does. It has no rate limit, so that a load
// balancer's probe cannot fail because of the traffic that it forwards.
func (s *Server) registerProbe(tag string, route operation, isPassing func(api.Health) bool) {
	description := describeOperation[api.Health](s, tag, route)
	description.Responses["503"] = description.Responses["200"]
	s.api.OpenAPI().AddOperation(&description)
	s.mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, _ *http.Request) {
		status, statusCode := s.getNodeStatus(), http.StatusServiceUnavailable
		health := api.Health{State: status.getReportedState(), Height: status.Head.Height, Stale: status.isStale(), Settlement: status.Settlement.State}
		if isPassing(health) {
			statusCode = http.StatusOK
		}
		httpserve.WriteJSON(writer, statusCode, health)
	})
}

func (s *Server) getStatus(ctx context.Context, _ *struct{}) (api.Status, error) {
	status := s.renderStatus()
	status.ProxyWarning = getClient(ctx).proxyWarning
	return status, nil
}

func (s *Server) renderStatus() api.Status {
	node := s.getNodeStatus()
	status := api.Status{
		State: node.getReportedState(), AsOf: node.newAsOf(node.Head, node.Final.Height), StateHash: node.Head.StateHash, GenesisHash: s.genesisHash,
		NetworkID: s.networkID, ChainID: s.options.Genesis.ChainID, LedgerHeight: node.LedgerHeight, SigningKey: node.SigningKey, Signing: node.Signing,
		Settlement:    node.Settlement,
		Detail:        cmp.Or(node.describeStaleness(), node.Detail),
		HistoryHeight: s.getHistoryHeight(), History: s.history.GetCoverage(), Halt: node.Halt, Version: s.options.Version,
		BlockDelayMs: s.getBlockDelayMs(),
	}
	if details := s.ledgerDetails.Load(); details != nil {
		status.BlockIntervalMs = new(details.BlockIntervalMs)
	}
	if node.State == api.StateLive && node.SummarizeProposals != nil {
		status.Proposals = node.SummarizeProposals()
	}
	for _, peer := range node.Peers {
		if peer.Connected {
			status.PeerCount++
		}
	}
	return status
}

func (s *Server) getNetwork(ctx context.Context, input *HeightInput) (api.Network, error) {
	genesis := s.options.Genesis
	catalog := genesis.Catalog
	parameters, asOf, err := readState(s, input.MinHeight, func(state *exchange.State) protocol.Parameters {
		catalog = state.Signers().BuildCatalog()
		return state.Signers().Parameters()
	})
	if hasCode(err, api.CodeSyncing) && input.MinHeight <= genesis.Start.Height {
		start := genesis.Start
		parameters = genesis.Parameters
		asOf = api.AsOf{Height: start.Height, BlockHash: start.Hash, FinalHeight: start.Height, Final: true, Stale: true}
	} else if err != nil {
		return api.Network{}, err
	}
	network := api.Network{
		AsOf: asOf, ChainID: genesis.ChainID, GenesisHash: s.genesisHash, StartHeight: genesis.Start.Height,
		CustodyAddress: genesis.Custody.Address, Catalog: catalog, Parameters: render.FormatParameters(parameters),
		NetworkID: s.networkID, Descriptor: s.descriptor, SignedHead: s.getSignedHead(),
	}
	if head, _ := ledger.DecodeHeader(network.SignedHead); head.GetFinalHandovers() != "" { // A node without a block has no head.
		described, err := protocol.DecodeNetwork(s.descriptor)
		if err != nil {
			return api.Network{}, err
		}
		described.ProducerKey = head.GetFinalHandovers().GetLast().Key
		network.CurrentKeyNetworkID = described.ComputeID()
	}
	// Clients can still read the exchange while the ledger is unreachable.
	if details, err := s.getLedgerSettings(ctx); err == nil {
		network.BlockIntervalMs, network.HasFaucet = details.BlockIntervalMs, details.HasFaucet
	}
	return network, nil
}
