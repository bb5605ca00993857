package keyfile

import (
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// GrantIDPrefix starts the text form of every GrantID, and no address.
	GrantIDPrefix = grantIDHumanPart + "1"

	grantIDHumanPart  = "kaltrade"
	grantIDTextLength = 79
)

// GrantID is what the holder of a trade-only key gives to the account's owner. It names both, so that an owner cannot
// grant a key whose file acts for another account. It holds no secret.
type GrantID struct {
	Key, Account ledger.Address
}

// ParseGrantID decodes the text form of a GrantID and verifies its checksum.
func ParseGrantID(text string) (GrantID, error) {
	if len(text) != grantIDTextLength {
		return GrantID{}, fmt.Errorf("grant id %.96q has %d bytes, expected %d", text, len(text), grantIDTextLength)
	}
	humanPart, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil || version != bech32.Version0 || humanPart != grantIDHumanPart {
		return GrantID{}, fmt.Errorf("grant id %q has an invalid prefix, character or checksum", text)
	}
	decoded, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil {
		return GrantID{}, fmt.Errorf("grant id %q: %w", text, err)
	}
	id := GrantID{Key: ledger.Address(decoded), Account: ledger.Address(decoded[ledger.AddressSize:])}
	if id.Key.IsZero() || id.Account.IsZero() || id.Key == id.Account {
		return GrantID{}, fmt.Errorf("grant id %q names the zero address, or the same address twice", text)
	}
	return id, nil
}

// String returns the Bech32 (BIP 173) encoding of the key's address followed by the account's.
func (id GrantID) String() string {
	text, _ := bech32.EncodeFromBase256(grantIDHumanPart, slices.Concat(id.Key[:], id.Account[:])) // It fails only for invalid group sizes.
	return text
}
