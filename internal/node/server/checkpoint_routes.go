package server

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"reflect"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
)

// A proof hashes 256 accounts. A certificate holds a whole block, and a snapshot has its own bound on downloads.
const (
	costProof    = 5
	costDownload = 20
)

// SnapshotSource serves a node's certified snapshots. snapshot.Service documents the methods.
type SnapshotSource interface {
	ListSnapshots() api.Snapshots
	ServePublic(clientKey string, resource snapshot.Resource, send snapshot.SendFunc) error
}

func (s *Server) registerCheckpointRoutes() {
	const tag = "Checkpoints"
	s.api.OpenAPI().Components.Schemas.RegisterTypeAlias(reflect.TypeFor[encodedCertificate](), reflect.TypeFor[api.Certificate]())
	registerOperation(s, tag, s.getBalanceProof, operation{
		fromState, "GET /v1/accounts/{address}/proof", "get-balance-proof", "The Merkle path of an account at a recent checkpoint",
	})
	registerOperation(s, tag, s.getListingReceipt, operation{
		fromState, "GET /v1/listings/receipt", "get-listing-receipt", "The proof of the listed tokens and markets",
	})
	registerOperation(s, tag, s.getCertificate, operation{
		fromState, "GET /v1/checkpoints/{height}/certificate", "get-certificate", "The final block that holds a proof's checkpoint",
	})
	registerOperation(s, tag, s.listSnapshots, operation{
		fromState, "GET /v1/snapshots", "list-snapshots", "The snapshots whose checkpoint is on the ledger",
	})

	certificate := describeOperation[api.Certificate](s, tag, operation{
		pattern: "GET /v1/snapshots/{height}/certificate", id: "get-snapshot-certificate",
		summary: "The final block that holds a snapshot's checkpoint",
	})
	s.registerSnapshotDownload(certificate, snapshot.PartCertificate, "application/json")
	state := describeOperation[[]byte](s, tag, operation{
		pattern: "GET /v1/snapshots/{height}/state", id: "get-snapshot-state", summary: "The encoded state of a snapshot",
	})
	state.Responses["200"].Content = map[string]*huma.MediaType{"application/octet-stream": {}}
	s.registerSnapshotDownload(state, snapshot.PartState, "application/octet-stream")
}

type proofInput struct {
	AddressInput
	MinHeight uint64 `query:"min_height" doc:"The lowest acceptable height of the checkpoint."`
}

func (*proofInput) getExtraCost() int { return costProof - costState }

func (s *Server) getBalanceProof(_ context.Context, input *proofInput) (api.BalanceProof, error) {
	accountIndex, _, err := readState(s, 0, func(state *exchange.State) int { return state.FindAccountIndex(input.Address) })
	if err != nil {
		return api.BalanceProof{}, err
	}
	certified, err := s.getCertifiedState(input.MinHeight)
	if err != nil {
		return api.BalanceProof{}, err
	}
	claim, found := certified.BuildProof(input.Address, accountIndex)
	if !found {
		return claim, render.NewError(api.CodeNotFound, "%s has no account, or had none at the newest checkpoint, block %d",
			input.Address, certified.Checkpoint.Height)
	}
	return claim, nil
}

func (s *Server) getListingReceipt(ctx context.Context, _ *struct{}) (api.ListingReceipt, error) {
	certified, err := s.getCertifiedState(0)
	if err != nil {
		return api.ListingReceipt{}, err
	}
	receipt, location := certified.BuildListingReceipt()
	if s.options.Genesis.EVM != nil {
		receipt.EVM = &api.EVMCertificate{Height: location.Height, BatchID: location.ID}
	} else {
		receipt.Batch, _, err = s.inclusions.ProveIncluded(ctx, chargedArchive{s, getClient(ctx)}, location)
	}
	return receipt, convertProverError(err)
}

func (s *Server) getCertifiedState(minHeight uint64) (*prover.CertifiedState, error) {
	status, err := s.getServingStatus()
	if err != nil {
		return nil, err
	}
	if status.State == api.StateHalted && status.Halt != nil && !status.Halt.TransactionID.IsZero() {
		return nil, render.NewError(api.CodeNotFound, "no balance is proved since a theft from custody in block %d", status.Halt.Height)
	}
	certified := s.options.Balances.GetNewest()
	if certified == nil || certified.Checkpoint.Height < minHeight {
		return nil, render.NewError(api.CodeBehind, "this node has no final checkpoint at or after block %d; "+
			"custody publishes checkpoints from rules version 2 on, unless payouts are stalled", minHeight)
	}
	return certified, nil
}

type certificateInput struct {
	Height uint64 `path:"height" doc:"The height of the checkpoint."`
}

func (*certificateInput) getExtraCost() int { return costDownload - costState }

// encodedCertificate is the JSON form of an api.Certificate, which all responses share.
type encodedCertificate []byte

func (c encodedCertificate) getEncoded() []byte { return c }

func (s *Server) getCertificate(_ context.Context, input *certificateInput) (encodedCertificate, error) {
	certified, err := s.getCertifiedState(input.Height)
	if err != nil {
		return nil, err
	}
	certificate, found := certified.FindCertificate(input.Height)
	if !found {
		return nil, render.NewError(api.CodeNotFound, "block %d is not one of the two newest checkpoints; request a new proof", input.Height)
	}
	return certificate.Encode(input.Height)
}

func (s *Server) listSnapshots(context.Context, *struct{}) (api.Snapshots, error) {
	if _, err := s.getServingStatus(); err != nil {
		return api.Snapshots{}, err
	}
	return s.options.Snapshots.ListSnapshots(), nil
}

func (s *Server) registerSnapshotDownload(description huma.Operation, part snapshot.Part, contentType string) {
	description.Parameters = []*huma.Param{{Name: "height", In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeInteger}}}
	s.api.OpenAPI().AddOperation(&description)
	s.registerHandler("GET "+description.Path, costDownload, func(writer http.ResponseWriter, request *http.Request) error {
		height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
		if err != nil {
			return render.NewError(api.CodeInvalidRequest, "height is %.40q, expected a block number", request.PathValue("height"))
		}
		resource := snapshot.Resource{Part: part, Height: height}
		return s.serveSnapshot(writer, getClient(request.Context()).key, resource, contentType)
	})
}

func (s *Server) serveSnapshot(writer http.ResponseWriter, clientKey string, resource snapshot.Resource, contentType string) error {
	if _, err := s.getServingStatus(); err != nil {
		return err
	}
	hasResponded := false
	err := s.options.Snapshots.ServePublic(clientKey, resource, func(content io.Reader, sizeBytes uint64) error {
		hasResponded = true
		writer.Header().Set("Content-Type", contentType)
		writer.Header().Set("Content-Length", strconv.FormatUint(sizeBytes, 10))
		return s.limits.uploads.WriteDownload(writer, clientKey, 0, func(output io.Writer) error {
			_, err := io.CopyBuffer(output, content, make([]byte, snapshot.ChunkBytes))
			return err
		})
	})
	switch {
	case hasResponded: // The client detects a short body.
		return nil
	case errors.Is(err, snapshot.ErrBusy):
		return render.NewError(api.CodeOverloaded, "%v; retry or use another node", err)
	case errors.Is(err, fs.ErrNotExist):
		return render.NewError(api.CodeNotFound, "this node serves no snapshot of block %d; see /v1/snapshots", resource.Height)
	default:
		return err
	}
}
