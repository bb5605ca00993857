package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const recordFormatVersion = 1

// entry is one line of a record file, which is gzip-compressed JSON Lines. Exactly one field is set.
type entry struct {
	Request      *request           `json:"request,omitempty"`
	Response     *response          `json:"response,omitempty"`
	Message      *api.StreamMessage `json:"message,omitempty"`
	Publication  *publication       `json:"publication,omitempty"`
	Replica      *response          `json:"replica,omitempty"`
	Proof        *proofTrial        `json:"proof,omitempty"`
	Snapshot     *snapshotTrial     `json:"snapshot,omitempty"`
	Stage        *stageReport       `json:"stage,omitempty"`
	Statement    *statementTrial    `json:"statement,omitempty"`
	Subscription *subscriptionTrial `json:"subscription,omitempty"`
	Pages        []*response        `json:"pages,omitempty"`
	Connector    *connectorOrder    `json:"connector,omitempty"`
	Membership   *membershipReport  `json:"membership,omitempty"`
	Trailer      *trailer           `json:"trailer,omitempty"`
}

// request is one transaction of a trader and the result that its client returned.
type request struct {
	Sender     ledger.Address     `json:"sender"`
	Operations []ledger.Operation `json:"operations"`
	// Client is empty for the Go client. Otherwise Ending is what that client has reported, and Outcome is a node's lookup.
	Client string `json:"client,omitempty"`
	Ending string `json:"ending,omitempty"`
	// ExpectedDepositStatus is set if the memo alone decides whether the deposit is credited.
	ExpectedDepositStatus string `json:"expected_deposit_status,omitempty"`
	// Outcome is final. If it is nil, Error says why.
	Outcome       *api.TransactionLookup `json:"outcome,omitempty"`
	Error         string                 `json:"error,omitempty"`
	IsUnconfirmed bool                   `json:"is_unconfirmed,omitempty"`
	RefusalCode   string                 `json:"refusal_code,omitempty"`
	// WasSettled is set if the call ended as unconfirmed, so that the result is that of SettleTransaction.
	WasSettled       bool   `json:"was_settled,omitempty"`
	UnconfirmedError string `json:"unconfirmed_error,omitempty"`
	// EarlyStatuses has each operation's status if the call returned before finality. LateError is then that of WaitAllFinal.
	EarlyStatuses []string `json:"early_statuses,omitempty"`
	LateError     string   `json:"late_error,omitempty"`
	// HasReplacedKey is set if the rotation of the signing key was final before the call.
	HasReplacedKey bool  `json:"has_replaced_key,omitempty"`
	StartMs        int64 `json:"start_ms,omitempty"`
	EndMs          int64 `json:"end_ms,omitempty"`
	// HasTopUp is set if the sender's wallet received the missing funds after the call had returned.
	HasTopUp bool `json:"has_top_up,omitempty"`
}

// response is the result of one GET from one node. In record.responses, those of a node do not overlap in time.
type response struct {
	NodeIndex int    `json:"node_index"`
	Path      string `json:"path"`
	// LedgerHeight is the newest block that the recorder had received before it sent the request.
	LedgerHeight uint64 `json:"ledger_height"`
	ReceivedMs   int64  `json:"received_ms"`
	// StatusCode is 0 after a connection error. IsRefused then means that no process was listening.
	StatusCode int             `json:"status_code"`
	IsRefused  bool            `json:"is_refused,omitempty"`
	Body       json.RawMessage `json:"body,omitempty"`
}

// publication is a block that a ledger replica streamed, or with IsDisconnect the loss of the stream after Height.
type publication struct {
	ledger.BlockRef
	ReplicaIndex int    `json:"replica_index,omitempty"`
	Branch       uint64 `json:"branch"`
	ReceivedMs   int64  `json:"received_ms"`
	IsDisconnect bool   `json:"is_disconnect,omitempty"`
}

// trailer is the last entry. It holds what the ledger served after the run.
type trailer struct {
	Version         int               `json:"version"`
	Genesis         *protocol.Genesis `json:"genesis"`
	Authority       *ledger.Authority `json:"authority"`
	Forks           []ledgerapi.Fork  `json:"forks"`
	BlockIntervalMs int64             `json:"block_interval_ms,omitempty"`
	// HasRestore is set if a restore has started epoch 1. Forks then lacks those of epoch 0.
	HasRestore bool `json:"has_restore,omitempty"`
	// StartTimeMs is the Unix time from which the record's other times count. A record before rules version 6 lacks it.
	StartTimeMs int64 `json:"start_time_ms,omitempty"`
	// ReplicaHashes holds each replica's hash of the last final block, or zero if it served none.
	ReplicaHashes []ledger.Hash `json:"replica_hashes,omitempty"`
	// EVM is what the EVM endpoint served. It is nil on the simulated ledger.
	EVM *evmRecord `json:"evm,omitempty"`
	// TimerDelaysMs maps a second of the run to the longest delay of the recorder's own timer, which measures the machine's load.
	TimerDelaysMs map[int64]int64 `json:"timer_delays_ms,omitempty"`
	// EncodedBlocks holds the final blocks from height 0. On an EVM chain, those up to the genesis are nil.
	EncodedBlocks [][]byte `json:"encoded_blocks"`
}

// record is a loaded record file. Each list is in the order of arrival.
type record struct {
	trailer
	blocks       []*ledger.Block
	requests     []*request
	responses    []*response
	messages     []*api.StreamMessage
	publications []*publication
	// In replicaResponses, NodeIndex is the index of a ledger replica.
	replicaResponses   []*response
	proofTrials        []*proofTrial
	snapshotTrials     []*snapshotTrial
	stageReports       []*stageReport
	statementTrials    []*statementTrial
	subscriptionTrials []*subscriptionTrial
	connectorOrders    []*connectorOrder
	membershipReports  []*membershipReport
	// Each of readTrials is a single response, or consecutive pages of one list.
	readTrials [][]*response
	// rebootCount is how often a majority of the replicas lost their watermarks, which no response shows.
	rebootCount int
}

// recordWriter is safe for concurrent use. Close reports the first failed write.
type recordWriter struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	err        error
}

func createRecord(path string) (*recordWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &recordWriter{file: file, compressor: gzip.NewWriter(file)}, nil
}

func (w *recordWriter) writeEntry(line entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.compressor).Encode(line)
	}
}

func (w *recordWriter) Close() error { return errors.Join(w.err, w.compressor.Close(), w.file.Close()) }

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", path, err)
	}
	return decodeRecord(lines)
}

func decodeRecord(lines io.Reader) (*record, error) {
	decoded, decoder := new(record), json.NewDecoder(lines)
	for {
		var line entry
		switch err := decoder.Decode(&line); {
		case err != nil:
			return nil, fmt.Errorf("the record ends before its trailer: %w", err)
		case line.Request != nil:
			decoded.requests = append(decoded.requests, line.Request)
		case line.Response != nil:
			decoded.responses = append(decoded.responses, line.Response)
		case line.Message != nil:
			decoded.messages = append(decoded.messages, line.Message)
		case line.Publication != nil:
			decoded.publications = append(decoded.publications, line.Publication)
		case line.Replica != nil:
			decoded.replicaResponses = append(decoded.replicaResponses, line.Replica)
		case line.Proof != nil:
			decoded.proofTrials = append(decoded.proofTrials, line.Proof)
		case line.Snapshot != nil:
			decoded.snapshotTrials = append(decoded.snapshotTrials, line.Snapshot)
		case line.Stage != nil:
			decoded.stageReports = append(decoded.stageReports, line.Stage)
		case line.Statement != nil:
			decoded.statementTrials = append(decoded.statementTrials, line.Statement)
		case line.Subscription != nil:
			decoded.subscriptionTrials = append(decoded.subscriptionTrials, line.Subscription)
		case line.Connector != nil:
			decoded.connectorOrders = append(decoded.connectorOrders, line.Connector)
		case line.Membership != nil:
			decoded.membershipReports = append(decoded.membershipReports, line.Membership)
		case len(line.Pages) > 0:
			decoded.readTrials = append(decoded.readTrials, line.Pages)
		case line.Trailer != nil:
			decoded.trailer = *line.Trailer
			return decoded, decoded.decodeTrailer()
		}
	}
}

func (r *record) decodeTrailer() error {
	if r.Version != recordFormatVersion {
		return fmt.Errorf("the record has version %d, expected %d", r.Version, recordFormatVersion)
	}
	if r.Genesis == nil || r.Authority == nil || len(r.EncodedBlocks) == 0 {
		return errors.New("the record's trailer lacks genesis, authority or encoded_blocks")
	}
	for height, encoded := range r.EncodedBlocks {
		if r.EVM != nil && uint64(height) <= r.Genesis.Start.Height {
			r.blocks = append(r.blocks, &ledger.Block{Header: ledger.Header{Height: uint64(height), Origin: r.Genesis.Start.Hash}})
			continue
		}
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return fmt.Errorf("decode block %d: %w", height, err)
		}
		r.blocks = append(r.blocks, block)
	}
	return r.Genesis.Validate()
}
