package api

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var evmChainID = ledger.FormatEVMChainID(1337, ledger.Address{1})

func TestOnlyAccountsGetTheFormOfAnEVMChain(t *testing.T) {
	address := ledger.Address{0xab, 0xcd}
	for _, template := range []string{
		`ACCOUNT`, `{"to":"ACCOUNT","memo":"for \"KEPT\" and KEPT","owner":"ACCOUNT"}`, `{"memo":"\\","owner":"ACCOUNT"}`,
		`{"topic":"account:KEPT","trade_key":"KEPT","key": "KEPT","signers":["ACCOUNT","ACCOUNT"]}`,
		"Key KEPT may trade for ACCOUNT.\nACCOUNT kal1 kal1" + strings.Repeat("q", 38) + " kal1",
	} {
		original := strings.NewReplacer("ACCOUNT", address.String(), "KEPT", address.String()).Replace(template)
		expected := strings.NewReplacer("ACCOUNT", address.FormatEVM(), "KEPT", address.String()).Replace(template)
		require.Equal(t, expected, string(FormatAccounts(evmChainID, []byte(original))))
		require.Equal(t, original, string(FormatAccounts("simulated", []byte(original))))
	}
}

func FuzzFormatAccounts(f *testing.F) {
	f.Add(`{"to":"` + ledger.Address{1}.String() + `"}`)
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, len(text), len(FormatAccounts(evmChainID, []byte(text))))
	})
}
