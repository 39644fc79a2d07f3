package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// snapshotLifetime is how long all viewers share one snapshot.
	snapshotLifetime = 400 * time.Millisecond
	recordTimeout    = 10 * time.Second

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var embeddedFiles embed.FS

func (d *dashboard) newMonitoringHandler() http.Handler {
	registry, routes := node.NewRegistry("dashboard"), http.NewServeMux()
	diagnosis.RegisterMetrics(registry, func() *diagnosis.Diagnosis {
		if latest := d.getState().diagnosis; latest != nil {
			return latest
		}
		return new(diagnosis.Diagnosis)
	})
	for path, handler := range node.NewMonitoringRoutes(registry, func() error { return nil }) {
		routes.Handle("GET "+path, handler)
	}
	return routes
}

func (d *dashboard) newHandler() http.Handler {
	assets, _ := fs.Sub(embeddedFiles, "assets") // The only error is an invalid name.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(assets))
	routes.HandleFunc("GET /snapshot.json", d.serveSnapshot)
	routes.HandleFunc("GET /records/{index}", d.serveVerdictFile)
	routes.HandleFunc("GET /entries/{id}", d.serveEntry)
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

func (d *dashboard) serveEntry(writer http.ResponseWriter, request *http.Request) {
	id := request.PathValue("id")
	if !verdicts.IsID(id) {
		http.Error(writer, fmt.Sprintf("%.64q is not an epoch number or an ID such as epoch-7 or conviction-0", id), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), recordTimeout)
	defer cancel()
	found, err := d.records.findByID(ctx, id)
	if err != nil {
		writeRecordError(writer, id, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(summarizeEntry(found.Entry)) // The only error is a closed connection.
}

func (d *dashboard) serveVerdictFile(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.ParseUint(request.PathValue("index"), 10, 52)
	if err != nil {
		http.Error(writer, fmt.Sprintf("record index is %q; expected a number", request.PathValue("index")), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), recordTimeout)
	defer cancel()
	if found, err := d.records.findByIndex(ctx, index); err != nil {
		writeRecordError(writer, fmt.Sprint("record ", index), err)
	} else {
		writeAttachment(writer, found.ID+".json", found.file)
	}
}

func writeRecordError(writer http.ResponseWriter, name string, err error) {
	if protocol.HasCode(err, protocol.CodeNotFound) {
		http.Error(writer, fmt.Sprintf("%s is not final, or is no verdict or conviction", name), http.StatusNotFound)
	} else {
		http.Error(writer, fmt.Sprintf("The dashboard has no copy of %s, and the validators are unreachable. Try again later. (%v)", name, err), http.StatusServiceUnavailable)
	}
}

func writeAttachment(writer http.ResponseWriter, name string, content []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
	_, _ = writer.Write(content) // The only error is a closed connection.
}
