package client

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

const certificateTimeout = time.Minute

// GetVerifiedBalances returns the exchange balances of address at a recent checkpoint, which is normally 4 to 13
// blocks old. It trusts no node: after a refusal or a bad proof it asks the next one. With WithMinHeight, the
// checkpoint must be at least at that height. On an EVM chain it needs WithEVMEndpoint. verifier learns the
// handovers of WithHandoverProof. If the id of WithNetworkID is that of a later producer key, no earlier key proves anything.
//
// Its error wraps ErrUnavailable and the last node's failure, such as proof.ErrInvalid or proof.ErrStale.
func (c *Client) GetVerifiedBalances(ctx context.Context, verifier *proof.Verifier, address ledger.Address) (*proof.Balances, error) {
	if described := verifier.Network(); !c.networkID.IsZero() && described.ComputeID() != c.networkID {
		served, err := c.GetNetwork(ctx)
		if err != nil {
			return nil, err
		}
		callerVerifier := verifier
		if verifier, err = proof.OpenNetwork(c.networkID, described.Encode(), c.handoverProof, served.SignedHead); err != nil {
			return nil, fmt.Errorf("the network id belongs to another genesis: %w", err)
		}
		defer func() {
			_, signedHeader := verifier.GetHandovers()
			callerVerifier.LearnHandovers(signedHeader)
		}()
	}
	if verifier.Network().EVM != nil {
		if c.evmEndpoint == nil {
			return nil, ErrEVMEndpointRequired
		}
		verifier = verifier.WithEVMEndpoint(c.evmEndpoint)
	}
	verifier.LearnHandovers(c.handoverProof)
	var lastFailure error
	balances, err := nodepool.TryEachNode(ctx, c.caller, func(index int) (*proof.Balances, error) {
		balances, err := c.verifyNodeBalances(ctx, index, verifier, address)
		if err != nil {
			lastFailure = err
			return nil, fmt.Errorf("%v", err) //nolint:errorlint // Even not_found is unproved, so it must count as the node's failure.
		}
		return balances, nil
	})
	if err != nil {
		return nil, proofError{err, lastFailure}
	}
	return balances, nil
}

// proofError has the message of all failures, and also wraps the last one.
type proofError struct {
	error
	lastFailure error
}

func (e proofError) Unwrap() []error { return []error{e.error, e.lastFailure} }

func (c *Client) verifyNodeBalances(
	ctx context.Context, index int, verifier *proof.Verifier, address ledger.Address,
) (*proof.Balances, error) {
	var claim api.BalanceProof
	target := fmt.Sprintf("/v1/accounts/%s/proof?min_height=%d", address, c.heightMin)
	if err := c.caller.CallNode(ctx, index, nodepool.Call{Target: target, Response: &claim}); err != nil {
		return nil, err
	}
	if claim.Checkpoint.Height < c.heightMin {
		return nil, fmt.Errorf("%w: checkpoint height is %d, expected at least %d", proof.ErrStale, claim.Checkpoint.Height, c.heightMin)
	}
	var certificate api.Certificate
	view := *c
	view.caller.BodyBytesMax = api.CertificateBytesMax
	view.caller.Timeout = certificateTimeout
	target = fmt.Sprintf("/v1/checkpoints/%d/certificate", claim.Checkpoint.Height)
	if err := view.caller.CallNode(ctx, index, nodepool.Call{Target: target, Response: &certificate}); err != nil {
		return nil, err
	}
	return verifier.VerifyBalancesContext(ctx, address, &claim, &certificate, time.Now())
}
