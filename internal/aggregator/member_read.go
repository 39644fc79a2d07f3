package aggregator

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxMemberReadCalls = 256

// memberReader answers the clients that read without the provider.
type memberReader struct {
	*aggregator
	// blobBytes bounds the large values that are being loaded.
	blobBytes *semaphore.Weighted
	// stepMutex lets one read at a time wait for the core, so that reads cannot delay the other steps.
	stepMutex sync.Mutex
}

func (a *aggregator) registerMemberRead() {
	reader := &memberReader{aggregator: a, blobBytes: semaphore.NewWeighted(maxPageBuilders * protocol.MaxValueBytes)}
	a.node.PublicServer.Handle(protocol.RouteMemberRead, receipt.MaxReadRequestBytes, handleWire(maxMemberReadCalls, reader.handleRead))
}

// handleRead takes the core's claims after the records, and vouches for no record that has changed in between.
func (a *memberReader) handleRead(ctx context.Context, request *protocol.MemberReadRequest) (wire.Message, error) {
	response, keys := &protocol.MemberReadResponse{Records: make([]protocol.MemberRecord, len(request.Queries))}, make([]string, len(request.Queries))
	valueBudget := int(min(request.MaxValueBytes, protocol.MaxValueBytes))
	for index, query := range request.Queries {
		var err error
		if response.Records[index], err = a.readRecord(ctx, query, valueBudget); err != nil {
			return nil, err
		}
		keys[index], valueBudget = query.Key, valueBudget-len(response.Records[index].Value)
	}
	var membership *audit.Membership
	var err error
	a.stepMutex.Lock()
	isRunning := a.step(func(core *audit.Core) { membership, response.Claims, err = core.ClaimRecords(keys) })
	if a.stepMutex.Unlock(); !isRunning {
		return nil, errStopped
	} else if err != nil {
		return nil, err
	}
	for index, claim := range response.Claims {
		if record := response.Records[index].Record; claim.Kind != protocol.ClaimCurrent {
			response.Records[index] = protocol.MemberRecord{}
		} else if (record == nil && !claim.RecordHash.IsZero()) || (record != nil && record.Hash() != claim.RecordHash) {
			response.Claims[index], response.Records[index] = protocol.RecordClaim{Kind: protocol.ClaimUnavailable}, protocol.MemberRecord{}
		}
	}
	inbound.SetSharedValues(ctx, a.listSharedValues(response.Records))
	response.Signature = membership.SignMemberRead(request, response.Claims, a.node.Key)
	return response, nil
}

func (a *memberReader) listSharedValues(records []protocol.MemberRecord) (values []inbound.SharedValue) {
	for _, record := range records {
		if len(record.Value) > directory.MaxInlineValueBytes {
			hash := record.Record.ValueHash
			values = append(values, inbound.SharedValue{Bytes: record.Value, Hash: hash, Open: func() (inbound.ValueFile, error) { return a.log.OpenBlob(hash) }})
		}
	}
	return values
}

// readRecord omits a value that is missing or exceeds valueBudget. The client then asks another member.
func (a *memberReader) readRecord(ctx context.Context, query protocol.KeyQuery, valueBudget int) (protocol.MemberRecord, error) {
	var lookup directory.Lookup
	if err := a.log.Read(query.Key, &lookup); err != nil {
		return protocol.MemberRecord{}, err
	}
	record := protocol.MemberRecord{Record: lookup.Proof.Record, Endorsement: lookup.Endorsement}
	if query.OmitsValue(record.Record) || len(lookup.Value)+lookup.BlobBytes > valueBudget {
		return record, nil
	}
	if lookup.BlobBytes > 0 {
		if err := a.blobBytes.Acquire(ctx, int64(lookup.BlobBytes)); err != nil {
			return record, err
		}
		defer a.blobBytes.Release(int64(lookup.BlobBytes))
	}
	if a.log.LoadBlob(&lookup) == nil {
		record.Value = lookup.Value
	}
	return record, nil
}
