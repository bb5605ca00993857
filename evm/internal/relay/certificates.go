package relay

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// certificateBytes end the input of a certified relay's call. The contract ignores them.
	certificateBytes = len(ledger.Signature{})
	// certificatesMax covers the keys of several nodes that share one deriver.
	certificatesMax = 4 * ledgerapi.CredentialKeysMax
)

// GetRelayStatus returns what a node needs to certify the relay.
func (r *Relay) GetRelayStatus() ledgerapi.RelayStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := ledgerapi.RelayStatus{Address: ledger.Address(r.sender.wallet.Address), CertifiedKeys: []ledger.PublicKey{}}
	for _, certificate := range r.certificates {
		status.CertifiedKeys = append(status.CertifiedKeys, certificate.Key)
	}
	return status
}

// AddCertificates takes signatures of ledgerapi.ComputeRelayDigest. Beyond certificatesMax keys, it forgets the oldest.
func (r *Relay) AddCertificates(signatures []ledger.Signature) error {
	if len(signatures) > certificatesMax {
		return fmt.Errorf("found %d certificates, expected at most %d", len(signatures), certificatesMax)
	}
	for index, signature := range signatures {
		key, isValid := r.recoverCertifier(r.sender.wallet.Address, signature)
		if !isValid {
			return fmt.Errorf("certificate %d is not a secp256k1 signature", index)
		}
		r.mutex.Lock()
		r.certificates = slices.DeleteFunc(r.certificates, func(other ledger.KeySignature) bool { return other.Key == key })
		r.certificates = append(r.certificates, ledger.KeySignature{Key: key, Signature: signature})
		r.certificates = r.certificates[max(0, len(r.certificates)-certificatesMax):]
		r.mutex.Unlock()
	}
	return nil
}

func (r *Relay) recoverCertifier(relay common.Address, certificate ledger.Signature) (key ledger.PublicKey, found bool) {
	return ledger.RecoverEVMKey(ledgerapi.ComputeRelayDigest(r.chainID, ledger.Address(relay)), certificate)
}

// appendCertificate returns input with the certificate of a key that has a seat, if the relay has one.
func (r *Relay) appendCertificate(input []byte) ([]byte, error) {
	err := r.readPools(func(view *store.View) {
		index := slices.IndexFunc(r.certificates, func(certificate ledger.KeySignature) bool { return r.batches.hasSeat(view, certificate.Key) })
		if index >= 0 {
			input = slices.Concat(input, r.certificates[index].Signature[:])
		}
	})
	return input, err
}

// hasSeat reports whether key signs for custody's authority, or for one that a pending rotation installs.
func (p *batchPool) hasSeat(view *store.View, key ledger.PublicKey) bool {
	isSeated := func(authority *ledger.Authority) bool {
		_, found := authority.FindSeat(key, view.Head.Keys.Substitutes)
		return found
	}
	for sequence, slot := range p.slots {
		if next := slot.findNextAuthority(view); sequence >= view.Head.Sequence && next != nil && isSeated(next) {
			return true
		}
	}
	return isSeated(view.Head.Keys.Authority)
}
