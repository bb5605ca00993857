package contracts

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
)

// Caller is the part of an ethclient.Client that reads a contract.
type Caller interface {
	CallContractAtHash(ctx context.Context, call ethereum.CallMsg, blockHash common.Hash) ([]byte, error)
}

// View is a contract after one block.
type View struct {
	Caller    Caller
	Artifact  *Artifact
	Address   common.Address
	BlockHash common.Hash
}

// ReadValue calls a method with one result.
func ReadValue[Result any](ctx context.Context, view View, method string, arguments ...any) (result Result, err error) {
	call := ethereum.CallMsg{To: &view.Address, Data: view.Artifact.EncodeCall(method, arguments...)}
	output, err := view.Caller.CallContractAtHash(ctx, call, view.BlockHash)
	if err != nil {
		return result, fmt.Errorf("call %s of %s: %w", method, view.Address, err)
	}
	return DecodeResult[Result](view.Artifact, method, output)
}
