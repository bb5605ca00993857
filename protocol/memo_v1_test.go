package protocol_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// bech32mAddress is a Bech32 address with four typos that happen to give a valid Bech32m checksum.
const bech32mAddress = "kal1fnztqq8za6jtfxzkr4lt76dznvwtfgxlv3us4u"

func TestOnlyVersion1MemosAcceptBech32mAddresses(t *testing.T) {
	if address, err := ledger.ParseAddress(bech32mAddress); err == nil {
		t.Errorf("ParseAddress returned %s, expected a checksum error", address)
	}
	catalog := protocol.NewDefaultCatalog()
	const checksumLength = 6
	expectedPrefix := bech32mAddress[:len(bech32mAddress)-checksumLength]
	for _, memo := range []string{
		"deposit " + bech32mAddress, "DEPOSIT\tK" + bech32mAddress[1:], "withdraw 5 COIN to " + strings.ToUpper(bech32mAddress),
	} {
		if parsed, err := protocol.ParseDepositMemo(&catalog, 0, memo); err == nil {
			t.Errorf("ParseDepositMemo(%q) = %+v, expected an error", memo, parsed)
		}
		parsed, err := protocol.ParseDepositMemoV1(&catalog, 0, memo)
		address := parsed.Beneficiary
		if withdrawal, isWithdrawal := parsed.Operation.(protocol.Withdraw); isWithdrawal {
			address = withdrawal.To
		}
		if err != nil || !strings.HasPrefix(address.String(), expectedPrefix) {
			t.Errorf("ParseDepositMemoV1(%q) names %s, error %v; expected %s", memo, address, err, expectedPrefix)
		}
	}
	for _, address := range []string{"\u212a" + bech32mAddress[1:], bech32mAddress + "q", expectedPrefix + "qqqqqq"} {
		if parsed, err := protocol.ParseDepositMemoV1(&catalog, 0, "deposit "+address); err == nil {
			t.Errorf("ParseDepositMemoV1 read %q as %+v, expected an error", address, parsed)
		}
	}
}
