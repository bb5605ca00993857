package ledger

// Recipient is the destination of a payment: an Address on the simulated ledger, or a WalletAddress on an EVM chain.
//
// An Address does not say which kind of key controls it, and on an EVM chain nobody can spend a payment to that of an Ed25519 key.
type Recipient interface {
	// GetAddress returns the bytes of the recipient.
	GetAddress() Address
	String() string
}

// WalletAddress is the address of an EVM wallet or contract. Only the 0x form and a secp256k1 key yield one, so no conversion of
// an Address does.
type WalletAddress struct{ address Address }

// ParseWalletAddress decodes text like ParseEVMAddress.
func ParseWalletAddress(text string) (WalletAddress, error) {
	address, err := ParseEVMAddress(text)
	return WalletAddress{address}, err
}

// GetAddress implements Recipient.
func (w WalletAddress) GetAddress() Address { return w.address }

func (w WalletAddress) String() string { return w.address.FormatEVM() }

// GetAddress implements Recipient.
func (a Address) GetAddress() Address { return a }

// GetRecipient returns the address of k, as a WalletAddress if k is a secp256k1 key.
func (k *PrivateKey) GetRecipient() Recipient {
	if k.public.IsEVM() {
		return WalletAddress{k.Address()}
	}
	return k.Address()
}

// ParseRecipient is ParseAddress with a result that a payment on c accepts.
func (c ChainID) ParseRecipient(text string) (Recipient, error) {
	if c.IsEVM() {
		return ParseWalletAddress(text)
	}
	return ParseAddress(text)
}
