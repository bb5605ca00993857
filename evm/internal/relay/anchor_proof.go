package relay

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/kaldera-market/kaldera/evm/contracts"
)

const (
	// proofHeaderCount headers of about 700 bytes fit one transaction. The relays record the hashes at its multiples, so
	// that each continues the work of the others, and the proof of one anchor covers those of the later batches.
	proofHeaderCount = 128
	// proofsPerStepMax transactions take about half of a block's gas.
	proofsPerStepMax = 8
	// proofBaseGas covers the new storage slot.
	proofBaseGas = 300_000
)

// proveBlockHash sends the next transactions that lead from a hash that the contract knows down to the block with the
// given number. A batch needs that after an outage beyond the 8,191 blocks of EIP-2935.
func (s *step) proveBlockHash(ctx context.Context, number uint64) error {
	sender := &s.sender
	if sender.hasProof {
		if isPending, err := s.isOwnNoncePending(ctx, sender.proofNonce); isPending || err != nil {
			return err
		}
	}
	known, err := s.findKnownNumber(ctx, number)
	for range proofsPerStepMax {
		if err != nil || known == number {
			break
		}
		lowest := max(number, (known-1)/proofHeaderCount*proofHeaderCount)
		err, known = s.sendProof(ctx, known, lowest), lowest
	}
	return err
}

// findKnownNumber returns the first multiple of proofHeaderCount above number whose hash the contract has. It skips the
// oldest one of the window, which can leave it before the proof executes.
func (s *step) findKnownNumber(ctx context.Context, number uint64) (uint64, error) {
	const windowBlocks = params.HistoryServeWindow - proofHeaderCount
	latestNumber := s.latest.Number.Uint64()
	for candidate := (number/proofHeaderCount + 1) * proofHeaderCount; candidate < latestNumber; candidate += proofHeaderCount {
		if age := latestNumber - candidate; age > windowBlocks && age <= params.HistoryServeWindow {
			continue
		}
		hash, err := contracts.ReadValue[[32]byte](ctx, s.contract, "getBlockHash", new(big.Int).SetUint64(candidate))
		if err != nil || hash != [32]byte{} {
			return candidate, err
		}
	}
	return 0, fmt.Errorf("the contract knows no block hash above number %d", number)
}

func (s *step) sendProof(ctx context.Context, known, lowest uint64) error {
	var headers [][]byte
	for number := known; number > lowest; number-- {
		header, err := s.endpoint.HeaderByNumber(ctx, new(big.Int).SetUint64(number))
		if err != nil {
			return fmt.Errorf("fetch header %d: %w", number, err)
		}
		encoded, err := rlp.EncodeToBytes(header)
		if err != nil {
			return err
		}
		headers = append(headers, encoded)
	}
	input := contracts.Custody.EncodeCall("recordBlockHash", new(big.Int).SetUint64(known), headers)
	if len(input) > inputBytesMax {
		return fmt.Errorf("the headers below %d have %d bytes, but a transaction holds %d", known, len(input), inputBytesMax)
	}
	sent, err := s.sender.wallet.SendCall(ctx, &s.custody, proofBaseGas+calldataByteGas*uint64(len(input)), input)
	if sent != nil {
		s.sender.proofNonce, s.sender.hasProof = sent.Nonce(), true
	}
	return err
}
