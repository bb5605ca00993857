package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// SeriesWriter appends to a Series. After an error, the caller opens a new one.
type SeriesWriter struct {
	Series
	// Latest is nil while the series is empty.
	Latest *Entry
}

// OpenWriter finds the end of s. The pages decide that, so that a lost or outdated latest.json truncates no index.
func (s Series) OpenWriter(ctx context.Context) (*SeriesWriter, error) {
	writer := &SeriesWriter{Series: s}
	hint, hintErr := s.LoadLatest(ctx)
	var page uint64
	if hintErr == nil {
		page = hint.Height / PageHeights
	}
	for ; ; page++ {
		entries, err := s.LoadPage(ctx, page)
		if errors.Is(err, fs.ErrNotExist) && (hintErr != nil || page > hint.Height/PageHeights) {
			break
		}
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			writer.Latest = &entries[len(entries)-1]
		}
	}
	switch {
	case hintErr == nil && (writer.Latest == nil || writer.Latest.Height < hint.Height):
		return nil, NewFileError(s.Store, s.GetPageName(hint.Height/PageHeights), fmt.Errorf("it lacks the entry for height %d", hint.Height))
	case writer.Latest != nil && (hintErr != nil || *writer.Latest != hint):
		return writer, s.SaveLatest(ctx, writer.Latest)
	}
	return writer, nil
}

// Append saves content as the file of entry, which must be above every other.
func (w *SeriesWriter) Append(ctx context.Context, entry Entry, content []byte) error {
	var firstNewPage uint64
	if w.Latest != nil {
		firstNewPage = w.Latest.Height/PageHeights + 1
	}
	lastPage := entry.Height / PageHeights
	for page := min(firstNewPage, lastPage); page <= lastPage; page++ {
		entries, err := w.LoadPage(ctx, page)
		if err != nil && (page < firstNewPage || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if isNew := page >= firstNewPage; isNew != (len(entries) == 0) || (!isNew && entries[len(entries)-1] != *w.Latest) {
			return NewFileError(w.Store, w.GetPageName(page), errors.New("another process has changed it; run one writer for each archive"))
		}
		if page == lastPage {
			entries = append(entries, entry)
			if err := checkEntries(entries, page); err != nil {
				return err
			}
			if err := w.SaveFile(ctx, entry.Height, content); err != nil {
				return err
			}
		}
		if err := w.SavePage(ctx, page, entries); err != nil {
			return err
		}
	}
	w.Latest = &entry
	return w.SaveLatest(ctx, w.Latest)
}
