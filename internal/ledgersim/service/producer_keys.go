package service

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

const retirementCheckInterval = 250 * time.Millisecond

var errUnusableNextKey = errors.New("the next producer key is unusable")

// heldKeys holds the contents of a replica's two key files.
type heldKeys struct {
	mutex sync.Mutex
	// next is nil outside a handover.
	current, next *ledger.PrivateKey
}

// findKey returns the held key that is publicKey, or nil.
func (k *heldKeys) findKey(publicKey ledger.PublicKey) *ledger.PrivateKey {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, held := range []*ledger.PrivateKey{k.current, k.next} {
		if held != nil && held.PublicKey() == publicKey {
			return held
		}
	}
	return nil
}

func (k *heldKeys) isNext(publicKey ledger.PublicKey) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.next != nil && k.next.PublicKey() == publicKey
}

func (k *heldKeys) getCurrent() *ledger.PrivateKey {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.current
}

// getProducerKey returns the key after handovers, or an error if this replica lacks it.
func (r *replica) getProducerKey(handovers ledger.Handovers) (*ledger.PrivateKey, error) {
	expected := handovers.GetKey(r.genesis.ProducerKey)
	if held := r.keys.findKey(expected); held != nil {
		return held, nil
	}
	return nil, fmt.Errorf("%s holds key %s, expected %s", datadir.ProducerKeyFileName, r.keys.getCurrent().PublicKey(), expected)
}

// getProducerPublicKey returns the key of the head, which also signs the operator's requests.
func (r *replica) getProducerPublicKey() ledger.PublicKey {
	return r.feed.GetTip().GetHead().Handovers.GetKey(r.genesis.ProducerKey)
}

// getHeadKey returns the key of the head, and the handovers that lead to it.
func (r *replica) getHeadKey() (*ledger.PrivateKey, ledger.Handovers, error) {
	handovers := r.feed.GetTip().GetHead().Handovers
	key, err := r.getProducerKey(handovers)
	return key, handovers, err
}

// loadNextKey reads datadir.NextKeyFileName, if it exists, and lets the other replicas connect with that key too.
func (r *replica) loadNextKey() error {
	r.keys.mutex.Lock()
	defer r.keys.mutex.Unlock()
	next, err := keyfile.Load(r.directory.JoinPath(datadir.NextKeyFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errUnusableNextKey, err)
	}
	// A handover that is not final yet still needs the key that was loaded for it.
	if r.feed != nil && r.keys.next != nil && r.feed.GetTip().GetHead().Handovers.GetLast().Key == r.keys.next.PublicKey() {
		return nil
	}
	if err != nil {
		if r.keys.next == nil {
			return nil
		}
		r.keys.next = nil
		return r.peers.SetKeys(r.keys.current)
	}
	// No replica can start without this file after a handover.
	if err := r.directory.SyncFile(datadir.NextKeyFileName); err != nil {
		return err
	}
	r.keys.next = next
	return r.peers.SetKeys(r.keys.current, next)
}

// loadNextKeyAtStart is loadNextKey, which tolerates an unusable file: a power loss can empty a new copy. A handover refuses that
// file, and a chain that needs its key does not open.
func (r *replica) loadNextKeyAtStart() error {
	err := r.loadNextKey()
	if errors.Is(err, errUnusableNextKey) {
		r.config.Logger.Error("this replica starts without its next key; copy the file again before a handover", "error", err)
		return nil
	}
	return err
}

// runKeyRetirement returns when the replica stops.
func (r *replica) runKeyRetirement() {
	for wait.Sleep(r.group.Lifetime(), retirementCheckInterval) {
		if err := r.retireKey(); err != nil {
			r.group.Fail(fmt.Errorf("replace %s by %s: %w", datadir.ProducerKeyFileName, datadir.NextKeyFileName, err))
		}
	}
}

// retireKey replaces the present key by the next, once the stored chain has the final handover to that.
func (r *replica) retireKey() error {
	tip, _ := r.feed.StoredTip.Load()
	head := tip.GetHead()
	r.keys.mutex.Lock()
	defer r.keys.mutex.Unlock()
	if r.keys.next == nil || head.GetFinalHandovers().GetLast().Key != r.keys.next.PublicKey() {
		return nil
	}
	path := r.directory.JoinPath(datadir.NextKeyFileName)
	if stored, err := keyfile.Load(path); err != nil || stored.PublicKey() != r.keys.next.PublicKey() {
		return errors.Join(fmt.Errorf("the file no longer holds key %s", r.keys.next.PublicKey()), err)
	}
	// The replaced file tells an operator that this replica already refuses the retired key.
	if err := r.peers.SetKeys(r.keys.next); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(path, r.directory.JoinPath(datadir.ProducerKeyFileName)), fileio.SyncDirectory(r.directory.Path)); err != nil {
		return err
	}
	r.config.Logger.Info("the handover is final; destroy every copy of the retired key once every archive has the handover", "retired_key", r.keys.current.PublicKey(), "key", r.keys.next.PublicKey())
	r.keys.current, r.keys.next = r.keys.next, nil
	return nil
}
