package service

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// InitOptions is what a new ledger directory holds besides the genesis.
type InitOptions struct {
	ProducerKey *ledger.PrivateKey
	// FaucetKey, if set, controls a funded genesis account that gives coins to anyone who asks.
	FaucetKey *ledger.PrivateKey
	// Attachment is an optional document that the ledger serves but does not interpret. It is
	// outside the hash of block 0, so it may name that hash.
	Attachment []byte
	// WatermarkDirectory is as in Config, and receives the watermark that permits one first start. If it is empty, the
	// ledger is for development: every copy of the new directory can start, and a single replica never waits for nodes.
	WatermarkDirectory string
}

// Init creates a ledger in directory. It never overwrites a ledger or a key.
func Init(directory string, genesis *ledgersim.Genesis, options InitOptions) (err error) {
	if len(options.Attachment) > ledgerapi.AttachmentBytesMax {
		return fmt.Errorf("attachment has %d bytes, the maximum is %d",
			len(options.Attachment), ledgerapi.AttachmentBytesMax)
	}
	initial, err := ledgersim.New(genesis, options.ProducerKey, ledgersim.Options{})
	if err != nil {
		return err
	}
	data, err := datadir.Open(directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	if err := data.CheckUnused(); err != nil {
		return err
	}
	if err := errors.Join(saveOptions(data, options), renewInstanceID(data)); err != nil {
		return err
	}
	block, _ := initial.GetBlock(0)
	if err := data.SaveGenesisBlock(block); err != nil {
		return err
	}
	if err := data.Chain.SaveSnapshot(initial.EncodeSnapshot()); err != nil {
		return err
	}
	if err := permitFirstStart(data, options.WatermarkDirectory, block.Hash); err != nil {
		return err
	}
	return data.SaveManifest(describeGenesis(genesis, block.Ref(), options), false)
}

func saveOptions(d *datadir.Directory, options InitOptions) error {
	err := d.SaveKey(datadir.ProducerKeyFileName, options.ProducerKey)
	if err == nil && options.FaucetKey != nil {
		err = d.SaveKey(datadir.FaucetKeyFileName, options.FaucetKey)
	}
	if err == nil && len(options.Attachment) > 0 {
		err = d.SaveFile(datadir.AttachmentFileName, options.Attachment)
	}
	return err
}

func describeGenesis(genesis *ledgersim.Genesis, block ledger.BlockRef, options InitOptions) ledgerapi.Details {
	details := ledgerapi.Details{
		Info: ledger.Info{
			ChainID: genesis.ChainID, ProducerKey: genesis.ProducerKey, Coins: genesis.Coins, Profile: genesis.Profile, Head: block,
		},
		PriorityAccounts:   []ledger.Address{},
		GenesisAuthorities: map[ledger.Address]*ledger.Authority{},
		HasFaucet:          options.FaucetKey != nil,
		HasAttachment:      len(options.Attachment) > 0,
	}
	for _, account := range genesis.Accounts {
		if account.IsPriority {
			details.PriorityAccounts = append(details.PriorityAccounts, account.Address)
		}
		if account.Authority != nil {
			details.GenesisAuthorities[account.Address] = account.Authority
		}
	}
	return details
}
