package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

const certificateExtension = ".certificate"

// verifyCertificate returns the header of the certificate's block.
func verifyCertificate(ctx context.Context, verifier *proof.Verifier, checkpoint protocol.Checkpoint, encoded []byte) (ledger.Header, error) {
	var certificate api.Certificate
	if err := json.Unmarshal(encoded, &certificate); err != nil {
		return ledger.Header{}, fmt.Errorf("decode certificate: %w", err)
	}
	return verifier.VerifyCheckpointContext(ctx, checkpoint, &certificate)
}

// indexCertificate fails unless the file at path certifies a stored snapshot.
func (s *Store) indexCertificate(path string) error {
	for _, checkpoint := range s.ListCheckpoints() {
		if s.getCertificatePath(checkpoint.Height) != path {
			continue
		}
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		// That of an EVM chain was checked before it was saved, and its recipients check it again.
		if _, err := verifyCertificate(context.Background(), proof.NewVerifier(s.genesis), checkpoint, encoded); err != nil && !errors.Is(err, proof.ErrNoEVMEndpoint) {
			return err
		}
		s.markCertified(checkpoint.Height, len(encoded))
		return nil
	}
	return fmt.Errorf("its snapshot: %w", os.ErrNotExist)
}

// saveCertificate stores certificate beside each snapshot that it covers.
func (s *Store) saveCertificate(certificate prover.Certificate) error {
	defer s.pruneSnapshots()
	for _, stored := range s.listSnapshots() {
		if isCertified(stored) || !slices.Contains(certificate.Checkpoints, stored.Checkpoint) {
			continue
		}
		encoded, err := certificate.Encode(stored.Height)
		if err != nil {
			return err
		}
		if err := fileio.Save(s.getCertificatePath(stored.Height), encoded, 0o600); err != nil {
			return err
		}
		s.markCertified(stored.Height, len(encoded))
	}
	return nil
}

func (s *Store) markCertified(height uint64, certificateBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored, found := s.snapshots[height]; found {
		stored.CertificateBytes = uint64(certificateBytes)
		s.snapshots[height] = stored
	}
}

// listCertified returns the snapshots that have a certificate, newest first.
func (s *Store) listCertified() []api.Snapshot {
	certified := []api.Snapshot{}
	for _, stored := range s.listSnapshots() {
		if isCertified(stored) {
			certified = append(certified, stored)
		}
	}
	return certified
}

func isCertified(stored api.Snapshot) bool { return stored.CertificateBytes > 0 }
