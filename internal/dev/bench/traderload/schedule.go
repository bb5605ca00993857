package traderload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// callKind names what a call asks for.
type callKind string

const (
	kindOrder      callKind = "order"
	kindCancel     callKind = "cancel"
	kindLadder     callKind = "ladder"
	kindDeposit    callKind = "deposit"
	kindWithdrawal callKind = "withdrawal"

	// redrawsMax bounds the search for a trader that is below traderRateMax.
	redrawsMax = 64
)

// arrival is a scheduled call. One of kindOrder may become a cancel when it starts.
type arrival struct {
	offset      time.Duration
	traderIndex int
	kind        callKind
}

// computeZipfRates divides totalRate in inverse proportion to each trader's rank. What exceeds traderRateMax goes to the others.
func computeZipfRates(traderCount, totalRate int) []float64 {
	rates := make([]float64, traderCount)
	remainingRate, remainingWeight := float64(totalRate), 0.0
	for index := range rates {
		remainingWeight += 1 / float64(index+1)
	}
	for index := range rates {
		weight := 1 / float64(index+1)
		rates[index] = min(remainingRate*weight/remainingWeight, traderRateMax)
		remainingRate, remainingWeight = remainingRate-rates[index], remainingWeight-weight
	}
	return rates
}

// scheduleBuilder collects the arrivals of one shard.
type scheduleBuilder struct {
	traderIndexes []int
	random        *rand.Rand
	arrivals      []arrival
	// countsBySecond counts the arrivals of each trader index in each second.
	countsBySecond map[[2]int32]uint8
}

// buildSchedule returns the shard's arrivals by ascending offset.
func buildSchedule(config *Config) []arrival {
	b := scheduleBuilder{
		traderIndexes: config.listTraderIndexes(), random: rand.New(rand.NewPCG(config.Seed, ^uint64(config.ShardIndex))),
		countsBySecond: map[[2]int32]uint8{},
	}
	if config.WithdrawAll {
		for _, traderIndex := range b.traderIndexes {
			b.addArrival(arrival{time.Duration(b.random.Int64N(int64(config.Duration))), traderIndex, kindWithdrawal})
		}
	}
	computeEqualRates := func(totalRate int) []float64 {
		return slices.Repeat([]float64{float64(totalRate) / float64(config.TraderCount)}, config.TraderCount)
	}
	b.addPoissonArrivals(kindDeposit, computeEqualRates(config.DepositRate), 0, config.Duration)
	b.addPoissonArrivals(kindWithdrawal, computeEqualRates(config.WithdrawalRate), 0, config.Duration)
	burstStart, burstEnd := config.Duration, config.Duration
	if config.BurstRate > 0 {
		burstStart, burstEnd = config.BurstStart, config.BurstStart+config.BurstDuration
	}
	orderRates := computeZipfRates(config.TraderCount, config.OrderRate)
	b.addPoissonArrivals(kindOrder, orderRates, 0, burstStart)
	b.addPoissonArrivals(kindOrder, computeZipfRates(config.TraderCount, config.BurstRate), burstStart, burstEnd)
	b.addPoissonArrivals(kindOrder, orderRates, burstEnd, config.Duration)
	for _, traderIndex := range config.listMakerIndexes() {
		rate := config.computeLadderRate(traderIndex - config.getMakerTraderIndex(0))
		for seconds := b.random.ExpFloat64() / rate; seconds < config.Duration.Seconds(); seconds += b.random.ExpFloat64() / rate {
			b.arrivals = append(b.arrivals, arrival{time.Duration(seconds * float64(time.Second)), traderIndex, kindLadder})
		}
	}
	slices.SortFunc(b.arrivals, func(a, b arrival) int { return cmp.Compare(a.offset, b.offset) })
	return b.arrivals
}

// addPoissonArrivals takes the rates of the traders of all shards.
func (b *scheduleBuilder) addPoissonArrivals(kind callKind, rates []float64, start, end time.Duration) {
	cumulativeRates, shardRate := make([]float64, len(b.traderIndexes)), 0.0
	for position, traderIndex := range b.traderIndexes {
		shardRate += rates[traderIndex]
		cumulativeRates[position] = shardRate
	}
	if shardRate <= 0 {
		return
	}
	drawGap := func() float64 { return b.random.ExpFloat64() / shardRate }
	for seconds := start.Seconds() + drawGap(); seconds < end.Seconds(); seconds += drawGap() {
		for range redrawsMax {
			position, _ := slices.BinarySearch(cumulativeRates, b.random.Float64()*shardRate)
			if b.addArrival(arrival{time.Duration(seconds * float64(time.Second)), b.traderIndexes[position], kind}) {
				break
			}
		}
	}
}

// addArrival returns false if the trader has reached traderRateMax in that second.
func (b *scheduleBuilder) addArrival(added arrival) bool {
	key := [2]int32{int32(added.traderIndex), int32(added.offset / time.Second)}
	if b.countsBySecond[key] == traderRateMax {
		return false
	}
	b.countsBySecond[key]++
	b.arrivals = append(b.arrivals, added)
	return true
}
