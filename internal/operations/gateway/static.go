package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	indexName          = "index.html"
	aptUserAgentPrefix = "Debian APT-"
	// Each log has 2^25 seconds of Last-Modified values: one half for a key's offset, and one for its versions.
	// Later versions and logs have none, so every value is before 2021.
	datedVersionCount, datedGenerationCount = 1 << 24, 48
)

// readPath reads the key that urlPath spells, which must be valid or empty, because ".", ".." and "//" are valid in a key. If that key was never written,
// it reads the one without "." segments, which apt adds for a flat repository. If there is no value, it reads the index page.
// needsSlash says that only the index page exists and urlPath lacks the final slash.
func (h *Handler) readPath(ctx context.Context, urlPath string) (item client.Item, needsSlash bool, err error) {
	isConfirmed := true
	if key := h.keyPrefix + urlPath; key != "" {
		if item, err = h.readItem(ctx, key); err != nil || item.Found {
			return item, false, err
		}
		isConfirmed = item.Confirmed
	}
	normalized := strings.Join(slices.DeleteFunc(strings.Split(urlPath, "/"), func(segment string) bool { return segment == "." }), "/")
	if path.Base(urlPath) == "." && normalized != "" && !strings.HasSuffix(normalized, "/") {
		normalized += "/"
	}
	isDirectory := normalized == "" || strings.HasSuffix(normalized, "/")
	index := normalized + indexName
	if !isDirectory {
		index = normalized + "/" + indexName
	}
	for _, candidate := range []string{normalized, index} {
		if candidate == urlPath || (item.Version > 0 && candidate != index) || protocol.ValidateKey(h.keyPrefix+candidate) != nil {
			continue
		}
		next, err := h.readItem(ctx, h.keyPrefix+candidate)
		if err != nil {
			return item, false, err
		}
		isConfirmed, needsSlash = isConfirmed && next.Confirmed, candidate == index && !isDirectory
		if next.Found || (item.Version == 0 && !needsSlash) {
			item = next
		}
		if item.Found {
			break
		}
	}
	item.Confirmed = isConfirmed
	return item, needsSlash && item.Found, nil
}

// redirectToDirectory uses a relative reference, which also holds behind a proxy that adds a path prefix.
func redirectToDirectory(writer http.ResponseWriter, request *http.Request) {
	location := url.URL{Path: "./" + path.Base(request.URL.Path) + "/", RawQuery: request.URL.RawQuery}
	writer.Header().Set("Location", location.String())
	writer.WriteHeader(http.StatusMovedPermanently)
}

func (h *Handler) serveValue(writer http.ResponseWriter, request *http.Request, item *client.Item, value []byte) {
	header, described := writer.Header(), h.getRepresentation(item)
	addFields(header, described.fields)
	var modified time.Time
	if isDebianPackage(item.Key) {
		if header.Set("Vary", "User-Agent"); strings.HasPrefix(request.UserAgent(), aptUserAgentPrefix) {
			modified = h.computeModificationTime(item)
		}
	}
	if modified.IsZero() && !hasConditionOrRange(request) { // ServeContent would give the same response.
		addFields(header, described.wholeValueFields)
		if writer.WriteHeader(http.StatusOK); request.Method != http.MethodHead {
			_, _ = writer.Write(value) // An error concerns this client alone.
		}
		return
	}
	if since, err := http.ParseTime(request.Header.Get("If-Unmodified-Since")); err == nil && !since.Equal(modified) && request.Header.Get("If-Match") == "" {
		writer.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	// ServeContent would take an earlier date for an unchanged value. Only an equal one is.
	if since, err := http.ParseTime(request.Header.Get("If-Modified-Since")); err == nil && since.After(modified) {
		modified = time.Time{}
	}
	http.ServeContent(writer, request, "", modified, bytes.NewReader(value))
}

func isDebianPackage(key string) bool {
	return strings.HasSuffix(key, ".deb") || strings.HasSuffix(key, ".udeb") || strings.HasSuffix(key, ".ddeb")
}

// computeModificationTime returns a date that identifies the item's value, or the zero time (journal/gateway-validators.md).
// A cache would compare it with a client's time of download and answer 304 for a changed value. So only apt gets it, and
// only for a package: apt resumes that download by the date alone, never revalidates it, and checks its hash.
// The offset separates the versions of two keys behind one URL, and those of a cluster that was created again.
func (h *Handler) computeModificationTime(item *client.Item) time.Time {
	if !item.Confirmed || item.Version >= datedVersionCount || item.Generation >= datedGenerationCount {
		return time.Time{}
	}
	digest := protocol.HashBytes(append(h.ledgerID[:], item.Key...))
	offset := binary.BigEndian.Uint64(digest[:]) % datedVersionCount
	return time.Unix(int64(2*datedVersionCount*item.Generation+offset+item.Version), 0)
}

func hasConditionOrRange(request *http.Request) bool {
	for name := range request.Header {
		if name == "Range" || strings.HasPrefix(name, "If-") {
			return true
		}
	}
	return false
}
