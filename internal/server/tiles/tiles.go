// Package tiles serves a log as a C2SP tiled transparency log (c2sp.org/tlog-tiles).
package tiles

import (
	"encoding/binary"
	"errors"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// Prefix is followed by the log ID, so that a cache never takes a tile of one log for that of its successor.
	Prefix = "/log/"
	// maxConcurrentRequests bounds the work that tile clients take from reads and writes.
	maxConcurrentRequests = 64
)

// Store is the part of *directory.Store that holds the tiles.
type Store interface {
	ReadTile(level uint8, index uint64, width int) ([]protocol.Hash, error)
	ReadEncodedEntries(begin, end uint64) ([][]byte, error)
}

// Handler serves Prefix + log ID + "/checkpoint" and the tiles beside it.
type Handler struct {
	log           *protocol.Log
	store         Store
	getCheckpoint func() protocol.Checkpoint
	slots         chan struct{}
}

// NewHandler returns a handler that serves only what the checkpoint from getCheckpoint covers.
func NewHandler(log *protocol.Log, store Store, getCheckpoint func() protocol.Checkpoint) *Handler {
	return &Handler{log: log, store: store, getCheckpoint: getCheckpoint, slots: make(chan struct{}, maxConcurrentRequests)}
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	path, isThisLog := strings.CutPrefix(request.URL.Path, Prefix+h.log.ID.String()+"/")
	checkpoint := h.getCheckpoint()
	switch {
	case !isThisLog:
		http.Error(writer, "this server's log is at "+Prefix+h.log.ID.String()+"/checkpoint", http.StatusNotFound)
	case checkpoint.Size == 0:
		http.Error(writer, "this replica has no checkpoint yet", http.StatusServiceUnavailable)
	case path == "checkpoint":
		header.Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = writer.Write(h.log.FormatCheckpoint(checkpoint)) // The only error is a closed connection.
	default:
		h.serveTile(writer, path, checkpoint.Size)
	}
}

func (h *Handler) serveTile(writer http.ResponseWriter, path string, logSize uint64) {
	content, err := h.readTile(path, logSize)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		if refusal.Code == protocol.CodeOverloaded {
			writer.Header().Set("Retry-After", "1")
		}
		http.Error(writer, refusal.Message, int(refusal.Code))
	} else if err != nil {
		http.Error(writer, "this replica cannot read the tile from its storage", http.StatusServiceUnavailable)
	} else {
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
		_, _ = writer.Write(content) // The only error is a closed connection.
	}
}

func (h *Handler) readTile(path string, logSize uint64) (content []byte, err error) {
	tile, isValid := parsePath(path)
	if !isValid {
		return nil, protocol.Errorf(protocol.CodeNotFound, "path %q is not checkpoint, tile/L/N[.p/W] or tile/entries/N[.p/W]", path)
	}
	index, rowLength := uint64(tile.N), logSize>>(directory.TileHeight*max(tile.L, 0))
	if index > rowLength/directory.TileWidth || index*directory.TileWidth+uint64(tile.W) > rowLength {
		return nil, protocol.Errorf(protocol.CodeNotFound, "%s is beyond this replica's checkpoint of size %d", path, logSize)
	}
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
	default:
		return nil, protocol.Errorf(protocol.CodeOverloaded, "%d tiles are being read", maxConcurrentRequests)
	}
	if tile.L < 0 {
		entries, err := h.store.ReadEncodedEntries(index*directory.TileWidth, index*directory.TileWidth+uint64(tile.W))
		for _, entry := range entries {
			content = append(binary.BigEndian.AppendUint16(content, uint16(len(entry))), entry...)
		}
		return content, err
	}
	hashes, err := h.store.ReadTile(uint8(tile.L), index, tile.W)
	for _, hash := range hashes {
		content = append(content, hash[:]...)
	}
	return content, err
}

// parsePath accepts only the canonical path of a tile. An entry bundle has level
// -1. The paths of package tlog differ in their height element and in "data" for "entries".
func parsePath(path string) (tile tlog.Tile, isValid bool) {
	const maxLevel = 63
	rest, isTile := strings.CutPrefix(path, "tile/")
	if !isTile || strings.HasPrefix(rest, "data/") {
		return tile, false
	}
	if index, isBundle := strings.CutPrefix(rest, "entries/"); isBundle {
		rest = "data/" + index
	}
	tile, err := tlog.ParseTilePath("tile/8/" + rest)
	return tile, err == nil && tile.L <= maxLevel && tile.N >= 0
}
