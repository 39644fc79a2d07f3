package gateway

import (
	"cmp"
	"mime"
	"net/http"
	"path"
	"strconv"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// headerField has a canonical name. Responses share values, and must not change them.
type headerField struct {
	name   string
	values []string
}

func newField(name, value string) headerField { return headerField{name, []string{value}} }

func addFields(header http.Header, fields []headerField) {
	for _, field := range fields {
		header[field.name] = field.values
	}
}

// recordIdentity has everything on which a representation depends.
type recordIdentity struct {
	key         string
	valueHash   protocol.Hash
	version     uint64
	isConfirmed bool
}

// representation has the response headers of one record.
type representation struct {
	identity recordIdentity
	// wholeValueFields are those that http.ServeContent adds for a request without a condition or a range.
	fields, wholeValueFields []headerField
}

// representationCache is indexed by the first byte of the value's hash. It saves formatting, never a read.
type representationCache [256]atomic.Pointer[representation]

func (h *Handler) getRepresentation(item *client.Item) *representation {
	slot, identity := &h.representations[item.ValueHash[0]], recordIdentity{item.Key, item.ValueHash, item.Version, item.Confirmed}
	if cached := slot.Load(); cached != nil && cached.identity == identity {
		return cached
	}
	created := &representation{
		identity: identity,
		fields: append(listRecordFields(item),
			// A cache may store the value, but must revalidate each use, which is again a verified and attested read.
			newField("Cache-Control", "no-cache, must-revalidate, no-transform"),
			newField("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(item.Key)), "application/octet-stream")),
			newField("Content-Disposition", "attachment"), // With the sandbox and nosniff, it keeps a browser from showing a value as a page.
			newField("Etag", `"`+item.ValueHash.String()+`"`)),
		wholeValueFields: []headerField{newField("Accept-Ranges", "bytes"), newField("Content-Length", strconv.Itoa(len(item.Value)))},
	}
	slot.Store(created)
	return created
}

// listRecordFields returns the fields of every answer from a verified read, also of an absence.
func listRecordFields(item *client.Item) []headerField {
	return []headerField{newField(VersionHeader, strconv.FormatUint(item.Version, 10)), newField(ConfirmedHeader, strconv.FormatBool(item.Confirmed))}
}
