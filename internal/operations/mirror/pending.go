package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	pageExtension = ".page"
	// orphanExtension marks a page of an abandoned branch. It is kept for its values, which the saved log may share.
	orphanExtension = ".orphan"
	// fileOverheadBytes is what a file costs besides its content.
	fileOverheadBytes = 4096
)

type pageFile struct {
	path      string
	start     uint64
	end       protocol.TreeHead
	byteCount int64
}

func (f pageFile) read() (*follow.Page, error) {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return nil, err
	}
	page, err := decodePage(content)
	if err != nil {
		return nil, fmt.Errorf("%s is unusable; delete it, and let 'tallyrod mirror' or 'tallyrod migrate' fetch its entries again: %w", f.path, err)
	}
	return page, nil
}

// pendingLog holds the entries that no consistent verdict covers yet, one durable file per page.
type pendingLog struct {
	path string
	// chain continues the store without a gap. Its first page may start before the store's end.
	chain     []pageFile
	orphans   []pageFile
	byteCount int64
}

// openPendingLog chains the pages that continue base.
func openPendingLog(path string, base protocol.TreeHead) (*pendingLog, error) {
	if err := durable.MakeDirectory(path, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path) // in the order of their first index
	if err != nil {
		return nil, err
	}
	p, end := &pendingLog{path: path}, base
	for _, entry := range entries {
		file, extension := pageFile{path: filepath.Join(path, entry.Name())}, filepath.Ext(entry.Name())
		if extension != pageExtension && extension != orphanExtension { // the temporary file of an interrupted write
			if err := os.Remove(file.path); err != nil {
				return nil, err
			}
			continue
		}
		page, readErr := file.read()
		info, statErr := entry.Info()
		if err := cmp.Or(readErr, statErr); err != nil {
			return nil, err
		}
		file.start, file.end, file.byteCount = page.Start.Size, page.End, info.Size()+fileOverheadBytes
		if p.byteCount += file.byteCount; extension == pageExtension && page.Contains(end) && page.End != end {
			p.chain, end = append(p.chain, file), page.End
		} else {
			p.orphans = append(p.orphans, file)
		}
	}
	return p, p.deleteBelow(base.Size)
}

func (p *pendingLog) appendPage(page *follow.Page) error {
	content := wire.Encode(&storedPage{page.Start.Size, page.EntriesResponse})
	name := fmt.Sprintf("%020d-%s%s", page.Start.Size, page.End.Root, pageExtension)
	file := pageFile{filepath.Join(p.path, name), page.Start.Size, page.End, int64(len(content)) + fileOverheadBytes}
	if err := durable.CreateFile(file.path, content, 0o600); errors.Is(err, fs.ErrExist) {
		p.removeOrphan(file.path) // the same entries, left out of the chain by a gap before them
	} else if err != nil {
		return err
	}
	p.chain, p.byteCount = append(p.chain, file), p.byteCount+file.byteCount
	return nil
}

func (p *pendingLog) removeOrphan(path string) {
	if index := slices.IndexFunc(p.orphans, func(file pageFile) bool { return file.path == path }); index >= 0 {
		p.byteCount -= p.orphans[index].byteCount
		p.orphans = slices.Delete(p.orphans, index, index+1)
	}
}

// abandonAbove makes orphans of the pages that end above size. Their entries from storedSize up to size stay in the chain.
func (p *pendingLog) abandonAbove(storedSize, size uint64) error {
	for len(p.chain) > 0 && p.chain[len(p.chain)-1].end.Size > size {
		position := len(p.chain) - 1
		file := p.chain[position]
		if err := p.visitRange(max(storedSize, file.start), size, p.appendPage); err != nil {
			return err
		}
		if err := os.Rename(file.path, file.path+orphanExtension); err != nil {
			return err
		}
		file.path += orphanExtension
		p.removeOrphan(file.path)
		p.chain, p.orphans = slices.Delete(p.chain, position, position+1), append(p.orphans, file)
	}
	return nil
}

// deleteBelow deletes the pages that have no entry at or above size.
func (p *pendingLog) deleteBelow(size uint64) (err error) {
	deleteIfCovered := func(file pageFile) bool {
		if file.end.Size > size {
			return false
		}
		err, p.byteCount = cmp.Or(err, os.Remove(file.path)), p.byteCount-file.byteCount
		return true
	}
	p.chain, p.orphans = slices.DeleteFunc(p.chain, deleteIfCovered), slices.DeleteFunc(p.orphans, deleteIfCovered)
	return err
}

// visitRange visits the parts of the chain from index start up to end.
func (p *pendingLog) visitRange(start, end uint64, visit func(*follow.Page) error) error {
	for _, file := range p.chain {
		if file.end.Size <= start || file.start >= end || start >= end {
			continue
		}
		page, err := file.read()
		if err == nil {
			page, err = page.Slice(start, end)
		}
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		start = page.End.Size
	}
	return nil
}
