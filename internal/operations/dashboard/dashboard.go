// Package dashboard serves a live web page about one ledger and its directory.
// It retains a fixed window of verdicts, blocks and load samples, so neither its
// memory nor its requests grow with history.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/platform/webserver"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// snapshotLifetime is how long all viewers share one snapshot.
	snapshotLifetime = 400 * time.Millisecond
	// nodeTimeout bounds the wait for a node that is paused or cut off.
	nodeTimeout = time.Second
	fileTimeout = 10 * time.Second

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var embeddedFiles embed.FS

type dashboard struct {
	genesis *protocol.Genesis
	ledger  *rpc.Client
	reader  *verdicts.Reader
	// transactions holds the transactions of recent blocks by block hash.
	transactions *lru.Cache[protocol.Hash, []transaction]

	mutex                 sync.Mutex
	update                *rpc.Update // nil until the validators have answered
	verdicts, convictions []verdicts.Entry
	samples               []loadSample

	snapshotMutex sync.Mutex
	snapshotTime  time.Time
	snapshotJSON  []byte
}

// Serve serves the dashboard of genesis on server until ctx ends.
func Serve(ctx context.Context, server *webserver.Server, genesis *protocol.Genesis) error {
	ledger, err := rpc.NewClient(genesis, rpc.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	d := &dashboard{genesis: genesis, ledger: ledger, reader: verdicts.NewReader(genesis, ledger)}
	d.transactions, _ = lru.New[protocol.Hash, []transaction](4 * chainHeights) // The only error is a size below 1.
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return ledger.Follow(groupContext, d.addUpdate) })
	group.Go(func() error { return d.followVerdicts(groupContext) })
	group.Go(func() error { return d.sampleLoad(groupContext) })
	group.Go(func() error { return server.Serve(groupContext, d.newHandler()) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (d *dashboard) newHandler() http.Handler {
	assets, _ := fs.Sub(embeddedFiles, "assets") // The only error is an invalid name.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(assets))
	routes.HandleFunc("GET /snapshot.json", d.serveSnapshot)
	routes.HandleFunc("GET /records/{index}", d.serveVerdictFile)
	routes.HandleFunc("GET /genesis.json", func(writer http.ResponseWriter, _ *http.Request) {
		content, _ := json.MarshalIndent(d.genesis, "", "  ") // A valid genesis always encodes.
		writeAttachment(writer, "genesis.json", append(content, '\n'))
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		writer.Header().Set("Cache-Control", "no-store")
		routes.ServeHTTP(writer, request)
	})
}

func (d *dashboard) serveSnapshot(writer http.ResponseWriter, request *http.Request) {
	content, err := d.getSnapshotJSON(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(content) // The only error is a closed connection.
}

func (d *dashboard) getSnapshotJSON(ctx context.Context) ([]byte, error) {
	d.snapshotMutex.Lock()
	defer d.snapshotMutex.Unlock()
	if time.Since(d.snapshotTime) < snapshotLifetime {
		return d.snapshotJSON, nil
	}
	current, err := d.buildSnapshot(ctx)
	if err == nil {
		d.snapshotJSON, err = json.Marshal(current)
	}
	if err == nil {
		d.snapshotTime = time.Now()
	}
	return d.snapshotJSON, err
}

func (d *dashboard) serveVerdictFile(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.ParseUint(request.PathValue("index"), 10, 52)
	if err != nil {
		http.Error(writer, fmt.Sprintf("record index is %q; expected a number", request.PathValue("index")), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), fileTimeout)
	defer cancel()
	var content []byte
	entry, err := d.reader.Get(ctx, index)
	if err == nil {
		content, err = d.reader.BuildFile(ctx, entry)
	}
	switch {
	case protocol.HasCode(err, protocol.CodeNotFound):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadGateway)
	default:
		writeAttachment(writer, entry.ID+".json", content)
	}
}

func writeAttachment(writer http.ResponseWriter, name string, content []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
	_, _ = writer.Write(content) // The only error is a closed connection.
}

// appendBounded appends element and keeps the last limit elements. It never modifies an element of list.
func appendBounded[T any](list []T, element T, limit int) []T {
	list = append(list, element)
	return list[max(0, len(list)-limit):]
}
