package service

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/keyfile"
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
	data, err := openDataDirectory(directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	if err := data.checkUnused(); err != nil {
		return err
	}
	if err := errors.Join(data.saveOptions(options), data.renewInstanceID()); err != nil {
		return err
	}
	block, _ := initial.GetBlock(0)
	if err := data.saveGenesisBlock(block); err != nil {
		return err
	}
	if err := data.chain.SaveSnapshot(initial.EncodeSnapshot()); err != nil {
		return err
	}
	if err := data.permitFirstStart(options.WatermarkDirectory, block.Hash); err != nil {
		return err
	}
	return data.saveManifest(describeGenesis(genesis, block.Ref(), options), false)
}

func (d *dataDirectory) saveGenesisBlock(block *ledgersim.Block) error {
	return d.chain.SaveUpdate(store.Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{block}}})
}

// checkUnused returns an error unless the directory is new or an interrupted initialization left it.
func (d *dataDirectory) checkUnused() error {
	if headHeight, _ := d.chain.LoadHeadHeight(); headHeight > 0 || IsInitialized(d.path) {
		return fmt.Errorf("directory %s already holds a ledger; run it or choose another directory", d.path)
	}
	return nil
}

func (d *dataDirectory) saveOptions(options InitOptions) error {
	err := d.saveKey(ProducerKeyFileName, options.ProducerKey)
	if err == nil && options.FaucetKey != nil {
		err = d.saveKey(faucetKeyFileName, options.FaucetKey)
	}
	if err == nil && len(options.Attachment) > 0 {
		err = d.saveFile(attachmentFileName, options.Attachment)
	}
	return err
}

// saveKey accepts a file that already holds key, so that an interrupted Init can be repeated.
func (d *dataDirectory) saveKey(name string, key *ledger.PrivateKey) error {
	if saved, err := keyfile.Load(d.joinPath(name)); err == nil && saved.PublicKey() == key.PublicKey() {
		return nil
	}
	return keyfile.Save(d.joinPath(name), key)
}

func describeGenesis(genesis *ledgersim.Genesis, block ledger.BlockRef, options InitOptions) ledgerapi.Details {
	details := ledgerapi.Details{
		Info: ledger.Info{
			ChainID: genesis.ChainID, ProducerKey: genesis.ProducerKey, Coins: genesis.Coins, Head: block,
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
