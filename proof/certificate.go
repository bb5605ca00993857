package proof

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// VerifyCheckpoint checks that custody published checkpoint in a final block, and returns that block's header.
func (v *Verifier) VerifyCheckpoint(checkpoint protocol.Checkpoint, certificate *api.Certificate) (ledger.Header, error) {
	return v.VerifyCheckpointContext(context.Background(), checkpoint, certificate)
}

// VerifyCheckpointContext is VerifyCheckpoint with the context of the requests to an EVM endpoint.
func (v *Verifier) VerifyCheckpointContext(ctx context.Context, checkpoint protocol.Checkpoint, certificate *api.Certificate) (ledger.Header, error) {
	block, err := v.openCertificate(ctx, certificate)
	if err != nil {
		return ledger.Header{}, classifyError(err)
	}
	// Up to the start block, one key may have controlled the custody account.
	if start := v.network.StartHeight; checkpoint.Height < start || checkpoint.Height >= block.Height {
		return ledger.Header{}, fmt.Errorf("%w: checkpoint height is %d, expected at least the start height %d and below block %d",
			ErrInvalid, checkpoint.Height, start, block.Height)
	}
	data := protocol.EncodeCheckpointData(checkpoint)
	hasCheckpoint := func(transaction ledger.IncludedTransaction) bool {
		lastOperation := transaction.Operations[len(transaction.Operations)-1]
		return transaction.Sender == v.network.CustodyAddress && bytes.Equal(lastOperation.Data, data)
	}
	if !slices.ContainsFunc(block.Transactions, hasCheckpoint) {
		return ledger.Header{}, fmt.Errorf("%w: no custody transaction in block %d has state hash %s for height %d",
			ErrInvalid, block.Height, checkpoint.StateHash, checkpoint.Height)
	}
	return block.Header, nil
}

// openCertificate returns the final block of certificate. On an EVM chain it has only the named batch.
func (v *Verifier) openCertificate(ctx context.Context, certificate *api.Certificate) (*ledger.Block, error) {
	if v.network.EVM == nil {
		return v.decodeFinalBlock(certificate)
	}
	batch, err := v.loadBatch(ctx, certificate.EVM)
	if err != nil {
		return nil, err
	}
	return &ledger.Block{Header: batch.Header, Transactions: []ledger.IncludedTransaction{{Transaction: *batch.Transaction}}}, nil
}

func (v *Verifier) decodeFinalBlock(certificate *api.Certificate) (*ledger.Block, error) {
	if count := len(certificate.Descendants); count != ledger.FinalityDepth {
		return nil, fmt.Errorf("certificate has %d descendants, expected %d", count, ledger.FinalityDepth)
	}
	if _, err := v.verifyChain(append([][]byte{certificate.Block}, certificate.Descendants...)); err != nil {
		return nil, err
	}
	return ledger.DecodeBlock(certificate.Block)
}
