package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The routes with which a replica copies another's directory.
const (
	chainCopyPath = "/replica/chain"
	filesCopyPath = "/replica/files"
)

const (
	copyRetryDelayInitial = 250 * time.Millisecond
	copyRetryDelayMax     = 5 * time.Second
)

// copyHeadFormat holds the height, branch and hash of a block. A replica that requests a copy sends one for each block
// of its feed.Tip, or none if it is empty or of an earlier release.
const copyHeadFormat = "%d-%d-%s"

// constantFiles is what Init wrote beside the chain and the producer key.
type constantFiles struct {
	Genesis       ledgerapi.Details `json:"genesis"`
	FaucetSeed    []byte            `json:"faucet_seed"`
	Attachment    []byte            `json:"attachment"`
	InstanceID    []byte            `json:"instance_id"`
	IsDevelopment bool              `json:"is_development"`
	// HeadKey is the producer key of the sender's head. Releases up to 699c950e send none.
	HeadKey ledger.PublicKey `json:"head_key,omitzero"`
}

// copyDirectory completes a directory that holds only the producer key. It retries until ctx ends, so that
// the replicas may start in any order.
func (r *replica) copyDirectory(ctx context.Context) error {
	if err := r.renameCorruptFiles(); err != nil {
		return err
	}
	var senders replication.Senders
	var collection sync.WaitGroup
	defer collection.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	collection.Go(func() {
		if err := r.peers.CollectSenders(ctx, &senders); err != nil {
			r.config.Logger.Warn("cannot learn the addresses of replicas that have moved", "error", err)
		}
	})
	var delay time.Duration
	for {
		err := r.copyDirectoryFromAny(ctx, slices.Compact(slices.Sorted(slices.Values(append(senders.ListAddresses(), r.peers.ListContacts()...)))))
		if err == nil {
			return nil
		}
		r.config.Logger.Warn("waiting for another replica", "error", err)
		delay = backoff.ComputeNext(delay, copyRetryDelayInitial, copyRetryDelayMax)
		if !wait.Sleep(ctx, delay) {
			return err
		}
	}
}

// copyDirectoryFromAny tries addresses in the order of their answers. One that is loading its chain accepts a connection, but does not answer.
func (r *replica) copyDirectoryFromAny(ctx context.Context, addresses []string) (err error) {
	type answer struct {
		address string
		files   constantFiles
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			var files constantFiles
			err := r.peers.FetchAddress(ctx, address, filesCopyPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&files) })
			answers <- answer{address, files, err}
		}()
	}
	for range addresses {
		source := <-answers
		if source.err == nil {
			r.config.Logger.Info("copying the ledger", "address", source.address)
			if source.err = r.copyDirectoryFrom(ctx, source.address, source.files); source.err == nil {
				return nil
			}
		}
		err = errors.Join(err, source.err)
	}
	return fmt.Errorf("the directory holds no ledger, and no other replica supplied one: %w", err)
}

func (r *replica) copyDirectoryFrom(ctx context.Context, address string, files constantFiles) (err error) {
	options := InitOptions{ProducerKey: r.keys.getCurrent(), Attachment: files.Attachment}
	if len(files.FaucetSeed) == len(ledger.Seed{}) {
		options.FaucetKey = ledger.NewPrivateKey(ledger.Seed(files.FaucetSeed))
	}
	if err := errors.Join(saveOptions(r.directory, options), r.directory.SaveFile(datadir.InstanceFileName, files.InstanceID)); err != nil {
		return err
	}
	if files.IsDevelopment {
		err = r.directory.SaveFile(datadir.DevelopmentFileName, nil)
	}
	if err != nil {
		return err
	}
	// A chain that exists already may be ahead of the other replica's, and catches up like any other.
	_, err = r.directory.Chain.LoadHeadHeight()
	if errors.Is(err, store.ErrNotFound) {
		if !files.HeadKey.IsZero() && r.keys.findKey(files.HeadKey) == nil { // With that chain, every start would fail.
			return fmt.Errorf("the chain of replica %s has producer key %s, which this directory lacks; start a replica that has the handover, "+
				"or restart this one with the key files of that replica", address, files.HeadKey)
		}
		err = r.peers.FetchAddress(ctx, address, chainCopyPath, r.directory.Chain.Import)
	}
	if err != nil {
		return err
	}
	return r.directory.SaveManifest(files.Genesis, false)
}

func (r *replica) getConstantFiles(*http.Request) (files constantFiles, err error) {
	files.Genesis, files.IsDevelopment = r.genesis, r.directory.HasEntry(datadir.DevelopmentFileName)
	files.HeadKey = r.getProducerPublicKey()
	if r.faucetKey != nil {
		seed := r.faucetKey.Seed()
		files.FaucetSeed = seed[:]
	}
	files.InstanceID, err = loadInstanceID(r.directory)
	if err == nil && r.genesis.HasAttachment {
		files.Attachment, err = r.directory.LoadAttachment()
	}
	return files, err
}

// serveChainCopy exports the chain from a height on, if the requester's block below it is on this chain.
func (r *replica) serveChainCopy(writer http.ResponseWriter, request *http.Request, downloads *httpserve.Budget) {
	fromHeight, err := httpapi.ParseUintParameter("from", request.URL.Query().Get("from"), 0)
	if err == nil && fromHeight > 0 {
		var parent ledger.Header
		parent, err = r.feed.Chain.LoadHeader(fromHeight - 1)
		if err == nil && parent.ComputeHash(r.feed.ChainID).String() != request.URL.Query().Get("parent") {
			err = httpapi.NewStatusError(http.StatusConflict, "the replicas have different final blocks at height %d, "+
				"so one directory belongs to another ledger", parent.Height)
		}
	}
	for _, head := range request.URL.Query()["head"] {
		if err == nil {
			err = r.checkCopyHead(head)
		}
	}
	if err != nil {
		httpapi.WriteError(writer, err)
		return
	}
	// After a failure the export lacks its last record, so the requester discards it.
	_ = downloads.WriteDownload(writer, "", 0, func(output io.Writer) error {
		return r.feed.Chain.Export(chainCopyWriter{output, http.NewResponseController(writer).Flush, r.egress, r.group.GetLeadership}, fromHeight)
	})
}

// checkCopyHead refuses a requester whose block was abandoned by a recovery. A fork raises the branch number of a height, and
// a recovery reuses the numbers. So the requester's records of that block, or of an orphan that it replaced, would be valid after the copy.
func (r *replica) checkCopyHead(head string) error {
	var height, branch uint64
	var hash string
	if _, err := fmt.Sscanf(head, copyHeadFormat, &height, &branch, &hash); err != nil {
		return httpapi.NewBadRequest(err)
	}
	own, err := r.feed.Chain.LoadHeader(height)
	if err == nil && own.Branch <= branch && own.ComputeHash(r.feed.ChainID).String() != hash {
		return httpapi.NewStatusError(http.StatusConflict, "the replicas have different blocks at height %d without a fork; "+
			"start the one whose blocks were abandoned with producer.key alone", height)
	}
	return err
}

// chainCopyWriter schedules a copy like a mirror's blocks. Otherwise it would fill the link's queue, and the delayed
// heartbeats would cause an election. Without a leader it does not wait, because the scheduler needs the pongs of
// another replica, and the only other one may be waiting for this copy.
type chainCopyWriter struct {
	output        io.Writer
	flush         func() error
	scheduler     *egress.Scheduler
	getLeadership func() (*replication.Leadership, <-chan struct{})
}

func (w chainCopyWriter) Write(content []byte) (scheduledBytes int, err error) {
	if leadership, _ := w.getLeadership(); leadership != nil {
		scheduled := w.scheduler.NewWriter(leadership.Lifetime, egress.Client{Class: egress.ClassPublic}, w.flush)
		defer scheduled.Close()
		scheduledBytes, err = scheduled.WrapOutput(egress.ClassListed, w.output).Write(content)
		if err == nil || leadership.Lifetime.Err() == nil {
			return scheduledBytes, err
		}
	}
	directBytes, err := w.output.Write(content[scheduledBytes:])
	return scheduledBytes + directBytes, err
}
