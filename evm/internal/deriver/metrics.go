package deriver

import (
	"context"
	"math/big"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
)

const scrapeTimeout = 5 * time.Second

var (
	endpointUpMetric = prometheus.NewDesc("kaldera_evm_endpoint_up", "1 if the EVM endpoint has answered this scrape.", nil, nil)
	heightMetric     = prometheus.NewDesc("kaldera_evm_derived_height", "The height of the derived head.", nil, nil)
	baseFeeMetric    = prometheus.NewDesc("kaldera_evm_base_fee_wei", "The base fee of the latest EVM block.", nil, nil)
	feeCapMetric     = prometheus.NewDesc("kaldera_evm_fee_cap_wei", "The most that the relay pays for one unit of gas.", nil, nil)
	balanceMetric    = prometheus.NewDesc("kaldera_evm_relay_balance_wei", "The balance of a relay's key.", []string{"key", "address"}, nil)
	fundedMetric     = prometheus.NewDesc("kaldera_evm_relay_funded_transactions",
		"The number of transactions with the largest gas limit that the balance pays at the present base fee and the least tip.", []string{"key", "address"}, nil)
)

// collector asks the endpoint at each scrape.
type collector struct {
	chain    *store.Store
	endpoint *ethclient.Client
	fees     wallet.Fees
	keys     map[string]common.Address
}

func newMetricsHandler(chain *store.Store, endpoint *ethclient.Client, files Files, fees wallet.Fees) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(&collector{chain, endpoint, fees, map[string]common.Address{
		"bundle": crypto.PubkeyToAddress(files.BundleKey.PublicKey), "batch": crypto.PubkeyToAddress(files.BatchKey.PublicKey),
	}})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

func (*collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{endpointUpMetric, heightMetric, baseFeeMetric, feeCapMetric, balanceMetric, fundedMetric} {
		descriptions <- description
	}
}

func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	head, _ := c.chain.GetHead()
	sendGauge(heightMetric, float64(head.Height))
	sendGauge(feeCapMetric, float64(c.fees.Cap))
	isUp := 1.0
	if c.collectBalances(sendGauge) != nil {
		isUp = 0
	}
	sendGauge(endpointUpMetric, isUp)
}

func (c *collector) collectBalances(sendGauge func(*prometheus.Desc, float64, ...string)) error {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	latest, err := c.endpoint.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	baseFee := convertToFloat(latest.BaseFee)
	sendGauge(baseFeeMetric, baseFee)
	for name, address := range c.keys {
		balance, err := c.endpoint.BalanceAt(ctx, address, nil)
		if err != nil {
			return err
		}
		sendGauge(balanceMetric, convertToFloat(balance), name, address.Hex())
		sendGauge(fundedMetric, convertToFloat(balance)/(float64(params.MaxTxGas)*(baseFee+float64(c.fees.Tip))), name, address.Hex())
	}
	return nil
}

func convertToFloat(value *big.Int) (converted float64) {
	if value != nil {
		converted, _ = value.Float64()
	}
	return converted
}
