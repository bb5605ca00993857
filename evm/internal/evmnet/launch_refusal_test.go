package evmnet_test

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestLaunchRefusesWhatTheOperatorsHaveNotAgreed(t *testing.T) {
	t.Parallel()
	l := startLaunch(t, 1)
	l.followPage(0, 2)
	chain, holder := l.geths[0], l.geths[0].Wallets[2].Address
	ed25519Key := keyfile.Generate()
	require.NoError(t, keyfile.Save(filepath.Join(l.directory, "ed25519.key"), ed25519Key))
	l.runScript(fmt.Sprintf(`
		printf '\xef\xbb\xbfaddress,KAL\r\n%s,1000\r\n' > tokens.csv
		printf 'address,KAL\n%s,1000\n' > kal.csv
		assemble() { kaldera genesis assemble coordinator/entry*.json --allocations tokens.csv --parameter signers_min=4,operation_fee=1,withdrawal_fee=3 --blocks-per-height 2 "$@"; }
		COINS="--coin COIN=$COIN_TOKEN,USD=$USD_TOKEN"
		kaldera key new --evm --key other.key
		kaldera operator key-proof --dir node0 --chain-id $CHAIN_ID --owner %s --output foreign.json
		assemble $COINS --blocks-per-height 30 --output slow.json
		assemble $COINS`, holder, ledger.Address(holder), ed25519Key.Address().FormatEVM()))
	for command, expected := range map[string]string{
		"assemble $COINS --dry-run --allocations kal.csv":                                                          "which an EVM chain requires",
		"assemble $COINS --dry-run --custody-key ed25519.key":                                                      "--custody-key does not apply",
		"assemble $COINS --dry-run --blocks-per-height 0":                                                          "blocks_per_height is 0",
		"assemble $COINS --dry-run --parameter withdrawal_fee=0":                                                   "withdrawal_fee is 0",
		"assemble --dry-run --coin USD=$USD_TOKEN":                                                                 "the catalog's coins are",
		"assemble --dry-run --coin COIN=$USD_TOKEN,USD=$USD_TOKEN":                                                 "the same token",
		"assemble --dry-run --coin COIN=${OWNERS[0]},USD=$USD_TOKEN":                                               "is no ERC-20 token",
		"kaldera genesis entry --key ed25519.key --proof foreign.json --bond 5":                                    "must be a wallet's",
		"kaldera genesis entry --key owner0/owner.key --proof owner0/key-proof.json --bond 5 --custody $USD_TOKEN": "but the chain id is",
		`sed 's/"scale": "1"/"scale": "10"/' genesis.json > scale.json; kaldera genesis verify scale.json`:         "its token's decimals need 1",
		"kaldera-evm deploy genesis.json --custody-key other.key":                                                  "but the genesis names",
		"kaldera-evm deploy slow.json --custody-key coordinator/custody.key":                                       "a height lasts 30s",
		"kaldera-evm verify genesis.json":                                                                          "has no code",
		"kaldera-evm run --dir deriver0 --listen 127.0.0.1:8600":                                                   "`kaldera-evm verify` writes it",
	} {
		l.expectFailure(expected, command)
	}

	t.Log("the coordinator creates the contract with a threshold that one seat reaches")
	deployed := require.Value(deployment.Describe(t.Context(), chain.Client, require.Value(config.LoadGenesis(filepath.Join(l.directory, "genesis.json")))))
	deployed.Authority.Threshold = 1
	key := require.Value(deriver.LoadWalletKey(filepath.Join(l.directory, "coordinator", "custody.key")))
	chain.MineTransactions(types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(launchChainNumber)),
		&types.LegacyTx{Data: deployed.EncodeCreation(), Gas: params.MaxTxGas, GasPrice: big.NewInt(100 * params.GWei)}))
	chain.MineEmptyBlocks(2 * launchBlocksPerHeight)
	for command, expected := range map[string]string{
		"kaldera-evm verify genesis.json --output deriver0/deployment.json":     "other code, coins, blocks_per_height or authority",
		"kaldera-evm deploy genesis.json --custody-key coordinator/custody.key": "other code, coins, blocks_per_height or authority",
		"kaldera-evm chain-id --custody-key coordinator/custody.key":            "has sent 1 transactions",
		"assemble $COINS --dry-run":                                             "already exists",
	} {
		l.expectFailure(expected, command)
	}
	require.Equal(t, false, isPresent(filepath.Join(l.directory, "deriver0", "deployment.json")))

	t.Log("the creation matches, but precedes the start")
	creation := require.Value(deployed.VerifyCreation(t.Context(), chain.Client))
	deployed.Start.Height = (creation.BlockNumber + launchBlocksPerHeight - 1) / launchBlocksPerHeight
	_, err := deployed.VerifyCreation(t.Context(), chain.Client)
	require.ErrorContains(t, err, "may omit earlier deposits")
}

// EVM-402 and CHAIN-2. Blocks follow each other by a second.
func TestDeployOnAPublicChainRefusesShortHeightsAndSlowFinalityBeforeItSends(t *testing.T) {
	t.Parallel()
	l := startLaunch(t, 1, func(genesis *core.Genesis) { genesis.Config.ChainID = big.NewInt(97) })
	l.followPage(0, 2)
	chain, sender := l.geths[0], l.loadAddress("coordinator/custody.key")
	l.runScript(fmt.Sprintf(`
		printf 'address,KAL\n%s,1000\n' > tokens.csv
		for count in 2 3; do
			kaldera genesis assemble coordinator/entry*.json --allocations tokens.csv --parameter signers_min=4,operation_fee=1,withdrawal_fee=3 \
				--coin COIN=$COIN_TOKEN,USD=$USD_TOKEN --blocks-per-height $count --output genesis$count.json
		done
		deploy() { kaldera-evm deploy $1 --custody-key coordinator/custody.key; }`, chain.Wallets[2].Address))
	l.expectFailure("a height lasts 2s, expected at least 2.94s", "deploy genesis2.json")

	promptLag := chain.FinalityLag
	chain.FinalityLag = 13
	chain.MineEmptyBlocks(13)
	l.expectFailure("13 blocks below the latest, expected at most 12", "deploy genesis3.json")
	require.Equal(t, 0, require.Value(chain.PendingNonceAt(t.Context(), sender)))

	chain.FinalityLag = promptLag
	chain.MineEmptyBlocks(1)
	l.runScript("deploy genesis3.json")
	require.Equal(t, 1, require.Value(chain.PendingNonceAt(t.Context(), sender)))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
