package traderstream

import (
	"encoding/json"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// The first byte of a node's message.
const (
	messageGreeting uint8 = iota + 1
	messageUpdate
)

// Greeting is a node's first message. It identifies the network.
type Greeting struct {
	Version         int            `json:"version"`
	GenesisHash     ledger.Hash    `json:"genesis_hash"`
	NetworkID       ledger.Hash    `json:"network_id"`
	ChainID         ledger.ChainID `json:"chain_id"`
	CustodyAddress  ledger.Address `json:"custody_address"`
	RulesVersion    uint64         `json:"rules_version"`
	BlockIntervalMs uint64         `json:"block_interval_ms"`
	// HeartbeatMs is the time within which an Update follows a RequestSubmit.
	HeartbeatMs uint64 `json:"heartbeat_ms"`
}

// Encode returns the message that holds g.
func (g *Greeting) Encode() ([]byte, error) {
	encoded, err := json.Marshal(g)
	return codec.AppendBytes([]byte{messageGreeting}, encoded), err
}

// DecodeGreeting decodes the result of Greeting.Encode.
func DecodeGreeting(message []byte) (*Greeting, error) {
	reader, greeting := codec.NewReader(message), new(Greeting)
	readMessageKind(reader, messageGreeting)
	encoded := reader.ReadBytes("greeting", NodeMessageBytesMax)
	err := reader.Finish()
	if err == nil {
		err = json.Unmarshal(encoded, greeting)
	}
	if err != nil {
		return nil, fmt.Errorf("decode greeting: %w", err)
	}
	if greeting.Version != Version {
		return nil, fmt.Errorf("the trader stream has version %d, expected %d", greeting.Version, Version)
	}
	return greeting, nil
}

func readMessageKind(reader *codec.Reader, expected uint8) {
	if kind := reader.ReadUint8(); kind != expected {
		reader.Failf("message kind is %d, expected %d", kind, expected)
	}
}

// Status is the JSON form of Update.Status. Its fields other than HeartbeatMs are those of api.Preflight.
type Status struct {
	State      api.NodeState  `json:"state"`
	Detail     string         `json:"detail,omitempty"`
	Halt       *api.Halt      `json:"halt,omitempty"`
	Settlement api.Settlement `json:"settlement,omitzero"`
	// RulesVersion is 0 from a node of 0.5.0.
	RulesVersion uint64 `json:"rules_version,omitempty"`
	// HeartbeatMs replaces that of the Greeting while the node is busy, and is otherwise 0.
	HeartbeatMs uint64 `json:"heartbeat_ms,omitempty"`
	// IsSlow asks the client to compare the node with its others, and to close the stream if it selects one of those.
	IsSlow bool `json:"slow,omitempty"`
}
