package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// SignedHeadsMax linked headers prove that the first one is final.
const SignedHeadsMax = ledger.FinalityDepth + 1

// SignedHeads proves how far a ledger has published. It is the body of POST /v1/heads.
type SignedHeads struct {
	// Headers holds Block.EncodeHeader of consecutive blocks, oldest first.
	Headers [][]byte `json:"headers"`
}

// Verify returns the headers if producer has signed them and each is the parent of the next.
func (s SignedHeads) Verify(chainID ledger.ChainID, producer ledger.Producer) (headers []ledger.Header, err error) {
	if len(s.Headers) == 0 || len(s.Headers) > SignedHeadsMax {
		return nil, fmt.Errorf("headers has %d elements, expected 1 to %d", len(s.Headers), SignedHeadsMax)
	}
	for index, encoded := range s.Headers {
		header, err := ledger.VerifyHeader(encoded, chainID, producer)
		if err != nil {
			return nil, err
		}
		if index > 0 && header.Parent != headers[index-1].ComputeHash(chainID) {
			return nil, fmt.Errorf("header %d is not a child of header %d", index, index-1)
		}
		headers = append(headers, header)
	}
	return headers, nil
}
