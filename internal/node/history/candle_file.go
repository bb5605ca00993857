package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

// candlesPerFile is the number of consecutive intervals that share a file.
const candlesPerFile = 1024

// series numbers the candles of one market and one interval.
type series int

func findSeries(market protocol.MarketID, interval Interval) series {
	return series(int(market)*len(intervalLengths) + slices.Index(intervalLengths, interval))
}

func (s series) getInterval() Interval { return intervalLengths[int(s)%len(intervalLengths)] }

func (s series) getFileNumber(timestampMs uint64) uint64 {
	return timestampMs / uint64(s.getInterval()) / candlesPerFile
}

func (s series) getPath(directory string, fileNumber uint64) string {
	return filepath.Join(directory, fmt.Sprintf("candles-%d-%d", s, fileNumber))
}

// openCandles holds the candles of an open segment's trades, indexed by series.
type openCandles []openSeries

// openSeries keeps its newest candle apart, so that the others never change and versions can share them.
type openSeries struct {
	older  []Candle
	newest Candle
}

// addBlock returns o, which stays valid, with the candles of the next block, indexed by market.
func (o openCandles) addBlock(timestampMs uint64, additions []Candle) openCandles {
	if len(additions) == 0 {
		return o
	}
	next := make(openCandles, max(len(o), len(additions)*len(intervalLengths)))
	copy(next, o)
	for index := range len(additions) * len(intervalLengths) {
		addition, open := additions[index/len(intervalLengths)], &next[index]
		if addition.TradeCount == 0 {
			continue
		}
		openTimeMs := series(index).getInterval().GetOpenTimeMs(timestampMs)
		if open.newest.TradeCount > 0 && open.newest.OpenTimeMs != openTimeMs {
			*open = openSeries{older: append(open.older, open.newest)}
		}
		open.newest.OpenTimeMs = openTimeMs
		open.newest.Merge(addition)
	}
	return next
}

// listCandles returns the candles of s, oldest first.
func (o openCandles) listCandles(s series) iter.Seq[*Candle] {
	return func(yield func(*Candle) bool) {
		if int(s) >= len(o) || o[s].newest.TradeCount == 0 {
			return
		}
		for index := range o[s].older {
			if !yield(&o[s].older[index]) {
				return
			}
		}
		yield(&o[s].newest)
	}
}

// listFileNumbers returns the ascending numbers of the files to which the candles of s belong.
func (o openCandles) listFileNumbers(s series) (numbers []uint64) {
	for candle := range o.listCandles(s) {
		if number := s.getFileNumber(candle.OpenTimeMs); !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

type candleFileID struct {
	series series
	number uint64
}

// candleFile holds the candles of the closed segments in one range of time.
type candleFile struct {
	candleFileID
	// merged holds the heights whose trades the candles include, so that none is counted twice.
	merged heightSet
	// candles is in ascending order of time.
	candles []Candle
}

func (f *candleFile) codeFields(c *coder) {
	f.merged.codeFields(c)
	codeLength(c, &f.candles, candlesPerFile)
	for index := range f.candles {
		f.candles[index].codeFields(c)
	}
}

// getCandleFiles also accepts a series of a market that was listed after m was saved.
func (m *manifest) getCandleFiles(s series) []uint64 {
	if int(s) >= len(m.candleFiles) {
		return nil
	}
	return m.candleFiles[s]
}

// loadCandleFile returns an empty file if none exists and layout lists none.
func loadCandleFile(directory string, layout *manifest, s series, number uint64) (*candleFile, error) {
	file := &candleFile{candleFileID: candleFileID{s, number}}
	err := loadFile(s.getPath(directory, number), file)
	if errors.Is(err, fs.ErrNotExist) && !slices.Contains(layout.getCandleFiles(s), number) {
		return file, nil
	}
	if count, expected := file.merged.countHeights(), layout.mergedCounts[file.candleFileID]; err == nil && count < expected {
		err = fmt.Errorf("%s has the trades of %d blocks, expected at least %d", s.getPath(directory, number), count, expected)
	}
	return file, err
}

// addCandle merges addition, unless it belongs to another file.
func (f *candleFile) addCandle(addition *Candle) {
	if f.series.getFileNumber(addition.OpenTimeMs) != f.number {
		return
	}
	index, found := slices.BinarySearchFunc(f.candles, addition.OpenTimeMs, func(candle Candle, openTimeMs uint64) int {
		return cmp.Compare(candle.OpenTimeMs, openTimeMs)
	})
	if !found {
		f.candles = slices.Insert(f.candles, index, Candle{OpenTimeMs: addition.OpenTimeMs})
	}
	f.candles[index].Merge(*addition)
}

// addSegment merges the candles of an open segment, unless its closing has done that. It fails for a file
// that was copied later than the segment, if the segment has since grown past its original end.
func (f *candleFile) addSegment(open *segment) error {
	missing := f.merged.findMissing(open.firstHeight, open.lastHeight+1)
	if len(open.candles) == 0 || len(missing) == 0 {
		return nil
	}
	if missing[0] != open.getHeights() {
		return fmt.Errorf("%s has only some of blocks %d to %d", f.series.getPath("", f.number), open.firstHeight, open.lastHeight)
	}
	for candle := range open.candles.listCandles(f.series) {
		f.addCandle(candle)
	}
	f.merged = f.merged.add(open.getHeights())
	return nil
}

// saveCandles merges the candles of open into their files and lists those in next. It returns the files
// that have expired and that next no longer lists.
func saveCandles(directory string, open *segment, next *manifest) (expiredPaths []string, err error) {
	next.candleFiles, next.mergedCounts = slices.Clone(next.candleFiles), maps.Clone(next.mergedCounts)
	next.candleFiles = append(next.candleFiles, make([][]uint64, max(0, len(open.candles)-len(next.candleFiles)))...)
	for s := range series(len(open.candles)) {
		for _, number := range open.candles.listFileNumbers(s) {
			file, err := loadCandleFile(directory, next, s, number)
			if err != nil {
				return nil, err
			}
			if err := file.addSegment(open); err != nil {
				return nil, err
			}
			if err := fileio.Save(s.getPath(directory, number), encodeFile(file), filePermissions); err != nil {
				return nil, err
			}
			next.mergedCounts[file.candleFileID] = file.merged.countHeights()
			numbers := mergeNumbers(next.candleFiles[s], number)
			for numbers[0]+candlesRetained/candlesPerFile+1 < number {
				expiredPaths = append(expiredPaths, s.getPath(directory, numbers[0]))
				delete(next.mergedCounts, candleFileID{s, numbers[0]})
				numbers = numbers[1:]
			}
			next.candleFiles[s] = numbers
		}
	}
	return expiredPaths, nil
}

// mergeNumbers returns a new ascending list without duplicates.
func mergeNumbers(numbers []uint64, added ...uint64) []uint64 {
	merged := slices.Concat(numbers, added)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// ListCandles returns the candles that query selects.
func (v *View) ListCandles(query CandleQuery) (candles []Candle) {
	s := findSeries(query.Market, query.Interval)
	for _, number := range iterateInOrder(v.listCandleFiles(s), query.IsAscending) {
		if number < s.getFileNumber(query.FromMs) || number > s.getFileNumber(query.BeforeMs) || len(candles) == query.CountMax {
			continue
		}
		for _, candle := range iterateInOrder(v.loadCandles(s, number), query.IsAscending) {
			if query.FromMs <= candle.OpenTimeMs && candle.OpenTimeMs < query.BeforeMs && len(candles) < query.CountMax {
				candles = append(candles, candle)
			}
		}
	}
	return candles
}

// summarizeUnsaved returns the candles of s from the recent blocks that neither the view's segments nor merged has.
// A candle file can be newer than the view's manifest.
func (v *View) summarizeUnsaved(s series, merged heightSet) (unsaved openCandles, unsavedSeries series) {
	market := int(s) / len(intervalLengths)
	for _, block := range v.recent.blocks {
		if market < len(block.candles) && !v.manifest.classes[ClassTrades].hasWritten(block.Height) && !merged.contains(block.Height) {
			unsaved = unsaved.addBlock(block.TimestampMs, block.candles[market:market+1])
		}
	}
	return unsaved, s % series(len(intervalLengths))
}

func (v *View) listCandleFiles(s series) []uint64 {
	unsaved, unsavedSeries := v.summarizeUnsaved(s, nil)
	numbers := unsaved.listFileNumbers(unsavedSeries)
	if v.manifest == closedManifest {
		return numbers
	}
	for _, open := range v.manifest.classes[ClassTrades].segments {
		numbers = append(numbers, open.candles.listFileNumbers(s)...)
	}
	return mergeNumbers(v.manifest.getCandleFiles(s), numbers...)
}

// loadCandles returns the candles of one file, merged with those that are still in memory.
func (v *View) loadCandles(s series, number uint64) []Candle {
	file := &candleFile{candleFileID: candleFileID{s, number}}
	if v.manifest != closedManifest {
		var err error
		file, err = loadCandleFile(v.options.Directory, v.manifest, s, number)
		v.checkRead(err)
	}
	for _, open := range v.manifest.classes[ClassTrades].segments {
		v.checkRead(file.addSegment(open))
	}
	unsaved, unsavedSeries := v.summarizeUnsaved(s, file.merged)
	for candle := range unsaved.listCandles(unsavedSeries) {
		file.addCandle(candle)
	}
	v.readBytes += recordBytes * (1 + len(file.candles)/candlesPerRecord)
	return file.candles
}
