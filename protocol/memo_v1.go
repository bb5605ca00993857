package protocol

import "github.com/kaldera-market/kaldera/ledger"

// ParseDepositMemoV1 is ParseDepositMemo under rules version 1, which also accepts Bech32m addresses.
func ParseDepositMemoV1(catalog *Catalog, coin AssetID, memo string) (DepositMemo, error) {
	return ParseDepositMemo(catalog, coin, ledger.NormalizeAddressesV1(memo))
}
