package service

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// proposerPrefix precedes a public path in a request to the replica that has the open proposal.
const proposerPrefix = "/replica/proposer"

// addResumeRoutes adds the routes of an open proposal, which need no leader. showHeadsToLeader serves POST /v1/heads without one.
func (r *replica) addResumeRoutes(clientRoutes, replicaRoutes *http.ServeMux, showHeadsToLeader http.Handler) {
	proposerRoutes := http.NewServeMux()
	proposerRoutes.Handle(httpapi.ResumePattern, httpapi.HandleJSON(r.getResumeStatus))
	proposerRoutes.Handle(httpapi.ReportsPattern, httpapi.HandleJSON(r.postReport))
	proposerRoutes.Handle(httpapi.HeadsPattern, httpapi.HandleJSON(r.postObjection))
	replicaRoutes.Handle(proposerPrefix+"/", http.StripPrefix(proposerPrefix, proposerRoutes))
	clientRoutes.Handle(httpapi.ResumePattern, r.serveAtProposer(proposerRoutes, proposerRoutes))
	clientRoutes.Handle(httpapi.ReportsPattern, r.serveAtProposer(proposerRoutes, proposerRoutes))
	clientRoutes.Handle(httpapi.HeadsPattern, r.serveAtProposer(proposerRoutes, showHeadsToLeader))
}

// serveAtProposer passes a request to proposerRoutes of the replica that has an open proposal, or else to withoutProposal.
func (r *replica) serveAtProposer(proposerRoutes, withoutProposal http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if _, isProposer := r.group.GetProgress(); isProposer {
			proposerRoutes.ServeHTTP(writer, request)
			return
		}
		index, found := r.group.FindProposer()
		if !found {
			withoutProposal.ServeHTTP(writer, request)
			return
		}
		response, err := r.callProposer(index, request)
		if err != nil {
			httpapi.WriteError(writer, httpapi.WithStatus(err, http.StatusServiceUnavailable))
			return
		}
		response.CopyTo(writer)
	}
}

func (r *replica) callProposer(index int, request *http.Request) (*httpapi.BufferedResponse, error) {
	ctx, cancel := context.WithTimeout(request.Context(), httpapi.ForwardingTimeout)
	defer cancel()
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, httpapi.JSONRequestBytesMax))
	if err != nil {
		return nil, err
	}
	url := r.peers.GetURL(index).String() + proposerPrefix + request.URL.Path
	forwarded, err := http.NewRequestWithContext(ctx, request.Method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return httpapi.FetchResponse(r.peers, forwarded)
}

// getResumeStatus denies a proposal only under a leader. So a mirror, which asks all replicas, can pass on the first answer.
func (r *replica) getResumeStatus(*http.Request) (status ledgerapi.ResumeStatus, _ error) {
	progress, found := r.group.GetProgress()
	if !found {
		if leadership, _ := r.group.GetLeadership(); leadership == nil {
			return status, httpapi.WithStatus(replication.ErrNoLeader, http.StatusServiceUnavailable)
		}
		return status, nil
	}
	status = ledgerapi.ResumeStatus{
		Proposal:      &ledgerapi.Proposal{Nonce: progress.Nonce, Head: progress.Head, TimeMs: uint64(time.Now().UnixMilli())},
		SupportWeight: progress.SupportWeight, Threshold: progress.Threshold, MissingKeys: progress.MissingKeys,
	}
	// The proposed head may be in the Raft log, after a handover that the stored head lacks. The nodes that have seen it final refuse the old key.
	key, err := r.getProducerKey(progress.Handovers)
	if err != nil {
		return status, err
	}
	status.Proposal.Handovers = progress.Handovers
	status.Proposal.Sign(r.genesis.ChainID, key)
	if progress.Objection != nil {
		status.Objection = progress.Objection.Error()
	}
	return status, nil
}

func (r *replica) postReport(request *http.Request) (none struct{}, _ error) {
	report, err := httpapi.DecodeJSONRequest[ledgerapi.Report](request)
	if err != nil {
		return none, err
	}
	if progress, found := r.group.GetProgress(); !found || progress.Nonce != report.Nonce { // This spares the signature checks.
		return none, httpapi.WithStatus(consensus.ErrNoProposal, http.StatusGone)
	}
	heads, err := r.verifyShownHeaders(report.Verify)
	if err != nil {
		return none, err
	}
	verified := consensus.Report{Nonce: report.Nonce, Heads: heads}
	for _, signature := range report.Signatures {
		verified.Keys = append(verified.Keys, signature.Key)
	}
	return none, r.submitReport(verified)
}

func (r *replica) postObjection(request *http.Request) (none struct{}, _ error) {
	heads, err := r.decodeHeads(request)
	if err != nil {
		return none, err
	}
	return none, r.submitReport(consensus.Report{Heads: heads})
}

func (r *replica) submitReport(report consensus.Report) error {
	switch err := r.group.SubmitReport(report); {
	case errors.Is(err, consensus.ErrLostBlocks):
		return httpapi.WithStatus(err, http.StatusConflict)
	case errors.Is(err, consensus.ErrNoProposal):
		return httpapi.WithStatus(err, http.StatusGone)
	default:
		return err
	}
}
