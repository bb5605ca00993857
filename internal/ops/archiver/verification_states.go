package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/kaldera-market/kaldera/internal/archive"
)

// verifyStates checks the index of a series of states, and each listed file with checkFile. It returns their number. States can be
// computed again, so a repair removes the invalid ones from the index, and keeps their files.
func (v *verifier) verifyStates(ctx context.Context, series archive.Series, checkFile func(archive.Entry) error) (count int) {
	// The pages exist up to the last one that latest.json names or that the store has.
	var endPage uint64
	if latest, err := series.LoadLatest(ctx); err == nil {
		endPage = min(latest.Height, v.FinalHeight)/archive.PageHeights + 1
	}
	for page := endPage; page <= v.FinalHeight/archive.PageHeights; page++ {
		if _, err := series.LoadPage(ctx, page); !errors.Is(err, fs.ErrNotExist) {
			endPage = page + 1
		}
	}
	var last, previous *archive.Entry
	problemCount := len(v.Problems)
	for page := range endPage {
		for _, entry := range v.verifyStatePage(ctx, series, page, checkFile) {
			previous, last, count = last, &entry, count+1
		}
	}
	if len(v.Problems) > problemCount { // The series' last entry is unknown.
		return count
	}
	if v.repairs {
		previous = last
	}
	v.verifyLatest(ctx, series, previous, last)
	return count
}

// verifyStatePage returns the entries that the page has afterwards.
func (v *verifier) verifyStatePage(ctx context.Context, series archive.Series, page uint64, checkFile func(archive.Entry) error) []archive.Entry {
	entries, err := series.LoadPage(ctx, page)
	if err != nil {
		v.recordProblem(err, func() error {
			if err := v.checkReadable(ctx, series.GetPageName(page)); err != nil {
				return err
			}
			return series.SavePage(ctx, page, nil)
		})
		return nil
	}
	for _, entry := range entries {
		problem := checkFile(entry)
		v.recordProblem(problem, func() error {
			if _, isFileError := errors.AsType[*archive.FileError](problem); !isFileError {
				return errors.New("the file is not at fault")
			}
			if err := v.checkReadable(ctx, series.GetFileName(entry.Height)); err != nil {
				return err
			}
			remaining := slices.DeleteFunc(slices.Clone(entries), func(other archive.Entry) bool { return other == entry })
			if err := series.SavePage(ctx, page, remaining); err != nil {
				return err
			}
			entries = remaining
			return nil
		})
	}
	return entries
}

// checkReadable returns an error if the store can supply neither the file nor the answer that it is absent. Such a file may be intact.
func (v *verifier) checkReadable(ctx context.Context, name string) error {
	file, err := archive.OpenFile(ctx, v.Store, name)
	if err == nil {
		defer file.Close()
		_, err = io.Copy(io.Discard, io.LimitReader(file, archive.FileBytesMax))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the file cannot be read: %w", err)
	}
	return nil
}
