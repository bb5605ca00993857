package ledger_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// checksummedAddresses are the examples of EIP-55.
var checksummedAddresses = []string{
	"0x52908400098527886E0F7030069857D2E4169EE7", "0xde709f2102306220921060314715629080e2fb77",
	"0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359",
	"0xdbF03B407c01E7cD3CBea99509d93f8DDDC8C6FB", "0xD1220A0cf47c7B9Be7A2E6BA89F429762e7b9aDb",
}

func TestEVMAddressHasTheChecksumOfEIP55(t *testing.T) {
	for _, text := range checksummedAddresses {
		address, err := ledger.ParseEVMAddress(strings.ToLower(text))
		require.NoError(t, err)
		require.Equal(t, text, address.FormatEVM())
	}
}

func TestChainRefusesTheOtherFormAndAWrongChecksum(t *testing.T) {
	evmChain, text := ledger.FormatEVMChainID(1337, ledger.Address{1}), checksummedAddresses[2]
	address, err := evmChain.ParseAddress(text)
	require.NoError(t, err)
	require.Equal(t, uint64(1337), evmChain.GetEVMChainNumber())
	for _, invalid := range []string{address.String(), strings.Replace(text, "aA", "aa", 1), text[:41], text[2:], text + "00"} {
		_, err = evmChain.ParseAddress(invalid)
		require.Equal(t, true, err != nil)
	}
	_, err = ledger.ChainID("simulated").ParseAddress(text)
	require.Equal(t, true, err != nil)
}

func FuzzParseEVMAddress(f *testing.F) {
	f.Add(checksummedAddresses[2])
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := ledger.ParseEVMAddress(text); err == nil {
			require.Equal(t, strings.ToLower(text), strings.ToLower(address.FormatEVM()))
		}
	})
}
