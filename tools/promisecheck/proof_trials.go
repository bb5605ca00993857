package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

// proofTrial is the verifier's result for one served balance proof and for its altered copies.
type proofTrial struct {
	NodeIndex int `json:"node_index"`
	// If Verified is nil, Error says why.
	Verified *proof.Balances `json:"verified,omitempty"`
	Error    string          `json:"error,omitempty"`
	IsStale  bool            `json:"is_stale,omitempty"`
	// IsAccepted has an entry for each alteration.
	IsAccepted map[string]bool `json:"is_accepted,omitempty"`
}

// proofInput holds the arguments of proof.Verifier.VerifyBalances.
type proofInput struct {
	Owner       ledger.Address
	Claim       api.BalanceProof
	Certificate api.Certificate
	Now         time.Time
	// ClockError bounds the difference between Now and the time of the certificate.
	ClockError time.Duration
}

// proofAlterations each invalidate a valid input.
var proofAlterations = map[string]func(*proofInput){
	"leaf":           func(p *proofInput) { flipRandomBit(p.Claim.Leaves...) },
	"scalars":        func(p *proofInput) { flipRandomBit(p.Claim.Scalars) },
	"trailing_field": func(p *proofInput) { flipRandomBit(p.Claim.TrailingFields...) },
	"bucket_index":   func(p *proofInput) { p.Claim.BucketIndex++ },
	"state_hash":     func(p *proofInput) { flipRandomBit(p.Claim.Checkpoint.StateHash[:]) },
	"height":         func(p *proofInput) { p.Claim.Checkpoint.Height++ },
	"owner":          func(p *proofInput) { flipRandomBit(p.Owner[:]) },
	"expired":        func(p *proofInput) { p.Now = p.Now.Add(proof.AgeMax + p.ClockError + time.Second) },
}

// certificateAlterations apply only on the simulated ledger.
var certificateAlterations = map[string]func(*proofInput){
	"block":                func(p *proofInput) { flipRandomBit(p.Certificate.Block) },
	"descendant":           func(p *proofInput) { flipRandomBit(p.Certificate.Descendants...) },
	"missing_descendant":   func(p *proofInput) { p.Certificate.Descendants = p.Certificate.Descendants[:1] },
	"duplicate_descendant": func(p *proofInput) { p.Certificate.Descendants[1] = p.Certificate.Descendants[0] },
}

// flipRandomBit changes one bit of the concatenation of buffers, which must not be empty.
func flipRandomBit(buffers ...[]byte) {
	byteCount := 0
	for _, buffer := range buffers {
		byteCount += len(buffer)
	}
	index := rand.IntN(byteCount)
	for _, buffer := range buffers {
		if index < len(buffer) {
			buffer[index] ^= 1 << rand.IntN(8)
			return
		}
		index -= len(buffer)
	}
}

func (r *recorder) runProofTrials(ctx context.Context, nodeIndex int) {
	verifier := proof.NewVerifier(r.genesis)
	if r.evm != nil {
		verifier = verifier.WithEVMEndpoint(r.evm)
	}
	for wait.Sleep(ctx, rand.N(2*sampleIntervalBlocks*max(r.blockInterval, time.Second))) {
		input := fetchProof(ctx, r.nodeURLs[nodeIndex], r.keys[rand.IntN(len(r.keys))].Address())
		if input != nil {
			trial := runProofTrial(verifier, input)
			trial.NodeIndex = nodeIndex
			r.writeEntry(entry{Proof: trial})
		}
	}
}

// fetchProof returns nil if the node serves no proof. Now is the certificate's timestamp, so clock skew has no effect.
func fetchProof(ctx context.Context, nodeURL string, owner ledger.Address) *proofInput {
	input := &proofInput{Owner: owner}
	if !fetchValue(ctx, fmt.Sprintf("%s/v1/accounts/%s/proof", nodeURL, owner), &input.Claim) ||
		!fetchValue(ctx, fmt.Sprintf("%s/v1/checkpoints/%d/certificate", nodeURL, input.Claim.Checkpoint.Height), &input.Certificate) {
		return nil
	}
	header, _ := ledger.DecodeHeader(input.Certificate.Block) // The verifier reports an undecodable block.
	if input.Now = time.UnixMilli(int64(header.TimestampMs)); input.Certificate.EVM != nil {
		input.Now, input.ClockError = time.Now(), proof.AgeMax
	}
	return input
}

func runProofTrial(verifier *proof.Verifier, input *proofInput) *proofTrial {
	verified, err := verifier.VerifyBalances(input.Owner, &input.Claim, &input.Certificate, input.Now)
	if err != nil {
		return &proofTrial{Error: err.Error(), IsStale: errors.Is(err, proof.ErrStale)}
	}
	encoded, err := json.Marshal(input)
	if err != nil {
		return &proofTrial{Error: err.Error()}
	}
	trial := &proofTrial{Verified: verified, IsAccepted: map[string]bool{}}
	alterations := maps.Clone(proofAlterations)
	if input.Certificate.EVM == nil {
		maps.Copy(alterations, certificateAlterations)
	}
	for name, alterInput := range alterations {
		var altered proofInput
		if err := json.Unmarshal(encoded, &altered); err != nil {
			return &proofTrial{Error: err.Error()}
		}
		alterInput(&altered)
		_, err := verifier.VerifyBalances(altered.Owner, &altered.Claim, &altered.Certificate, altered.Now)
		trial.IsAccepted[name] = err == nil
	}
	return trial
}
