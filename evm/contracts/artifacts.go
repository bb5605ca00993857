package contracts

import (
	"embed"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

//go:embed build/*.json
var artifactFiles embed.FS

// Artifact is a compiled contract.
type Artifact struct {
	ABI      abi.ABI       `json:"abi"`
	Bytecode hexutil.Bytes `json:"bytecode"`
}

// The compiled contracts. All but Custody serve only tests and devnets.
var (
	Custody        = loadArtifact("Custody")
	PlainToken     = loadArtifact("PlainToken")
	BlocklistToken = loadArtifact("BlocklistToken")
	TokenProxy     = loadArtifact("TokenProxy")
	FaultyToken    = loadArtifact("FaultyToken")
	Forwarder      = loadArtifact("Forwarder")
)

func loadArtifact(name string) *Artifact {
	artifact := new(Artifact)
	encoded, err := artifactFiles.ReadFile("build/" + name + ".json")
	if err == nil {
		err = json.Unmarshal(encoded, artifact)
	}
	if err != nil {
		panic(fmt.Errorf("load contract %s: %w", name, err))
	}
	return artifact
}

// EncodeCall returns the input of a call. It panics if the types of arguments are not those of method.
func (a *Artifact) EncodeCall(method string, arguments ...any) []byte {
	input, err := a.ABI.Pack(method, arguments...)
	if err != nil {
		panic(fmt.Errorf("encode call of %q: %w", method, err))
	}
	return input
}

// EncodeCreation returns the input of a transaction that creates the contract.
func (a *Artifact) EncodeCreation(arguments ...any) []byte {
	return slices.Concat(a.Bytecode, a.EncodeCall("", arguments...))
}

// DecodeResult decodes the output of a method with one result.
func DecodeResult[Result any](artifact *Artifact, method string, output []byte) (result Result, err error) {
	if err := artifact.ABI.UnpackIntoInterface(&result, method, output); err != nil {
		return result, fmt.Errorf("decode result of %s: %w", method, err)
	}
	return result, nil
}
