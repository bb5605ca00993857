package ledger

import (
	"cmp"
	"errors"
	"regexp"
)

// UnreadableEVMMemo replaces an EVM deposit's memo that must not run, or that exceeds its height's budget. It is no command, so the
// exchange refunds the deposit to its sender.
const UnreadableEVMMemo = "unreadable"

var (
	ledgerAddressPattern = regexp.MustCompile(`(?i)kal1[0-9a-z]{38}`)
	evmAddressPattern    = regexp.MustCompile(`\b0x[0-9a-fA-F]{40}\b`)
)

// ConvertEVMMemo returns the memo that the ledger derives from that of an EVM deposit: each 0x address gets the kal form of the
// same bytes. It refuses the kal form, because users know it only for Ed25519 keys, whose addresses no EVM key controls.
func ConvertEVMMemo(memo string) (converted string, err error) {
	if ledgerAddressPattern.MatchString(memo) {
		return "", errors.New("memo has a kal address, but an EVM chain requires the 0x form")
	}
	converted = evmAddressPattern.ReplaceAllStringFunc(memo, func(text string) string {
		address, addressErr := ParseEVMAddress(text)
		err = cmp.Or(err, addressErr)
		return address.String()
	})
	return converted, err
}
