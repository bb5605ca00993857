package protocol

import "github.com/kaldera-market/kaldera/ledger"

// retryDecodeGenesisV1 accepts the Bech32m addresses that a genesis of rules version 1 may hold. For
// any other input it returns decodeErr.
func retryDecodeGenesisV1(encoded []byte, decodeErr error) (*Genesis, error) {
	genesis, err := decodeValidGenesis([]byte(ledger.NormalizeAddressesV1(string(encoded))))
	if err != nil || !genesis.Parameters.GetRules().AcceptsBech32m {
		return nil, decodeErr
	}
	return genesis, nil
}
