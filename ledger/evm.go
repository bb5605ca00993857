package ledger

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
)

// evmKeyPrefix and an EVM address fill the PublicKey of a secp256k1 key. A signature determines its key, so the address
// suffices to verify one. Finding an Ed25519 key with this prefix takes 2^96 attempts.
const evmKeyPrefix = "evm-address:"

const (
	// compactParityBase is the first byte of the library's signature for an even y and an uncompressed key.
	compactParityBase = 27
	// parityIndex is the byte of an EIP-2098 signature whose top bit is the parity of y. It is the first byte of s.
	parityIndex = 32
)

var evmChainIDPattern = regexp.MustCompile(`^eip155-([1-9][0-9]{0,14})-[0-9a-f]{40}$`)

// FormatEVMChainID returns the id of the ledger that derives from the contract custody on the EVM chain chainNumber.
// It names the contract, so no signature is valid for two deployments.
func FormatEVMChainID(chainNumber uint64, custody Address) ChainID {
	return ChainID(fmt.Sprintf("eip155-%d-%x", chainNumber, custody[:]))
}

// IsEVM reports whether c is a result of FormatEVMChainID. On such a ledger, signing keys are secp256k1 keys, and each
// operator's deriver signs the blocks with a producer key of its own.
func (c ChainID) IsEVM() bool { return evmChainIDPattern.MatchString(string(c)) }

// GetEVMChainNumber returns the id of the EVM chain that c names, or 0 unless c IsEVM.
func (c ChainID) GetEVMChainNumber() (chainNumber uint64) {
	if match := evmChainIDPattern.FindStringSubmatch(string(c)); match != nil {
		chainNumber, _ = strconv.ParseUint(match[1], 10, 64) // The pattern allows at most 15 digits.
	}
	return chainNumber
}

// RefuseIfEVM returns an error that names feature, which only the simulated ledger has, if c IsEVM.
func (c ChainID) RefuseIfEVM(feature string) error {
	if c.IsEVM() {
		return fmt.Errorf("%s is not available on an EVM chain", feature)
	}
	return nil
}

// NewEVMPublicKey returns the secp256k1 key that controls address.
func NewEVMPublicKey(address Address) PublicKey {
	return PublicKey(append([]byte(evmKeyPrefix), address[:]...))
}

// IsEVM reports whether k is a secp256k1 key.
func (k PublicKey) IsEVM() bool { return string(k[:len(evmKeyPrefix)]) == evmKeyPrefix }

// DeriveSigningKey returns the key with which the holder of k's seed signs for a seat on chainID.
func (k *PrivateKey) DeriveSigningKey(chainID ChainID) *PrivateKey {
	if !chainID.IsEVM() {
		return k
	}
	return NewEVMPrivateKey(k.Seed())
}

// DeriveEVMSecret returns the secret of NewEVMPrivateKey, in the form that wallets import.
func DeriveEVMSecret(seed Seed) Hash { return ComputeDigest("ledger/secp256k1-key", "", seed[:]) }

// NewEVMPrivateKey derives a secp256k1 key from seed.
func NewEVMPrivateKey(seed Seed) *PrivateKey {
	secret := DeriveEVMSecret(seed)
	key := secp256k1.PrivKeyFromBytes(secret[:])
	return &PrivateKey{seed: seed, public: convertEVMKey(key.PubKey()), evmKey: key}
}

// NewWalletKey returns the secp256k1 key whose secret is that of an EVM wallet. Its Seed is that secret.
func NewWalletKey(secret Seed) (*PrivateKey, error) {
	var scalar secp256k1.ModNScalar
	if overflows := scalar.SetByteSlice(secret[:]); overflows || scalar.IsZero() {
		return nil, errors.New("the secret is 0, or not below the order of secp256k1")
	}
	key := secp256k1.NewPrivateKey(&scalar)
	return &PrivateKey{seed: secret, public: convertEVMKey(key.PubKey()), evmKey: key}, nil
}

func convertEVMKey(key *secp256k1.PublicKey) PublicKey {
	digest := ComputeKeccak(key.SerializeUncompressed()[1:])
	return NewEVMPublicKey(Address(digest[len(digest)-AddressSize:]))
}

// signWithEVMKey returns a deterministic signature in the form of EIP-2098, which has the 64 bytes of an Ed25519 signature.
func signWithEVMKey(key *secp256k1.PrivateKey, digest Hash) Signature {
	compact := ecdsa.SignCompact(key, digest[:], false)
	signature := Signature(compact[1:])
	signature[parityIndex] |= (compact[0] - compactParityBase) << 7
	return signature
}

// RecoverEVMKey returns the only secp256k1 key for which signature is valid, as the EVM's ecrecover does.
func RecoverEVMKey(digest Hash, signature Signature) (key PublicKey, found bool) {
	compact := append([]byte{compactParityBase + signature[parityIndex]>>7}, signature[:]...)
	compact[1+parityIndex] &= 0x7f
	recovered, _, err := ecdsa.RecoverCompact(compact, digest[:])
	if err != nil {
		return PublicKey{}, false
	}
	return convertEVMKey(recovered), true
}
