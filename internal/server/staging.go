package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// uploadTimeout allows 32 KiB/s to each node for the largest value. A stream's heartbeats show a dead node much sooner.
	uploadTimeout = protocol.MaxValueBytes / (32 << 10) * time.Second
	// unusedPinTimeout exceeds the time for which a submission is repeated.
	unusedPinTimeout = 30 * time.Second
)

// stager connects the staging cores to the clock, the store, the voters and the members.
type stager struct {
	replica   *replica
	cosigners atomic.Pointer[protocol.Cosigners]
	lifetime  atomic.Uint64
	// uploads lets a client's retry join the upload of its earlier attempt.
	uploads singleflight.Group
	// uploadBytes bounds the values in transfer, so that they fit into the send queue of each stream.
	uploadBytes *semaphore.Weighted
}

func newStager(r *replica) *stager {
	s := &stager{replica: r, uploadBytes: semaphore.NewWeighted(protocol.MaxValueBytes)}
	s.lifetime.Store(staging.MinLifetime)
	return s
}

// setConfiguration takes the configuration in force.
func (s *stager) setConfiguration(configuration *protocol.LogConfiguration) {
	s.cosigners.Store(protocol.NewCosigners(s.replica.node.Genesis.ID(), s.replica.log, configuration))
}

// stageValue returns the certificate of write's value. It outlasts the client's call, which may end sooner than a slow transfer.
func (s *stager) stageValue(write *protocol.WriteWithValue) (*api.Certificate, error) {
	result, err, _ := s.uploads.Do(write.Write.Hash().String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(s.replica.ctx, uploadTimeout)
		defer cancel()
		if err := s.uploadBytes.Acquire(ctx, int64(len(write.Value))); err != nil {
			return nil, err
		}
		defer s.uploadBytes.Release(int64(len(write.Value)))
		return s.runUpload(ctx, write)
	})
	certificate, _ := result.(*api.Certificate)
	return certificate, err
}

// runUpload does not wait for the slowest nodes. The requests that their streams have queued are still sent.
func (s *stager) runUpload(ctx context.Context, write *protocol.WriteWithValue) (*api.Certificate, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, startTime := s.replica, time.Now()
	upload, results := staging.NewUpload(&write.Write, len(write.Value)), make(chan func())
	requests := map[bool]*encodedStageRequest{} // the latest without and with the value
	for r.isVersionFree(&write.Write) {
		effects := upload.Step(time.Since(startTime), s.readEnvironment())
		if effects.Certificate != nil || effects.Err != nil {
			return effects.Certificate, effects.Err
		}
		for _, call := range effects.Calls {
			request := requests[call.HasValue]
			if request == nil || request.StagingTerms != call.Terms {
				request = s.encodeRequest(write, call)
				requests[call.HasValue] = request
			}
			calls.Go(func() {
				response, err := s.sendRequest(ctx, call, request)
				select {
				case results <- func() { upload.RecordResult(time.Since(startTime), call, response, err) }:
				case <-ctx.Done():
				}
			})
		}
		select {
		case recordResult := <-results:
			recordResult()
		case <-time.After(staging.StepInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("stage the value of key %q: %w", write.Write.Key, ctx.Err())
		}
	}
	return nil, errAppliedElsewhere
}

func (s *stager) readEnvironment() *staging.Environment {
	r := s.replica
	environment := &staging.Environment{
		Self: r.key, Voters: r.cluster.GetStatus().Membership.Voters, Cosigners: s.cosigners.Load(), LogSize: r.store.Size(), Lifetime: s.lifetime.Load(),
	}
	r.confirmer.update(func(core *cosigningCore, _ time.Duration) { environment.SignsUnconfirmed = core.SignsUnconfirmed() })
	return environment
}

// encodedStageRequest lets all recipients share one copy of the value.
type encodedStageRequest struct {
	api.StageRequest
	encoded []byte
}

func (s *stager) encodeRequest(write *protocol.WriteWithValue, call staging.Call) *encodedStageRequest {
	r, request := s.replica, api.StageRequest{StagingTerms: call.Terms, WriteWithValue: *write}
	if !call.HasValue {
		request.Value = nil
	}
	request.ServerSignature = r.signingKey.Sign(request.MakeServerStatement(s.cosigners.Load().Ledger, r.log))
	return &encodedStageRequest{request, wire.Append(nil, &request)}
}

func (s *stager) sendRequest(ctx context.Context, call staging.Call, request *encodedStageRequest) (response api.StageResponse, err error) {
	var client transport.Caller
	switch r, peer := s.replica, s.replica.node.Peer(call.To.PublicKey); {
	case call.IsMember:
		if client, err = r.node.DialForUploads(call.To); err != nil {
			return response, err
		}
	case call.To.PublicKey == r.key:
		response.IsStaged, err = r.store.StageValue(&request.StageRequest)
		return response, err
	case peer == nil:
		return response, fmt.Errorf("voter %s is not in peers", call.To.PublicKey)
	default:
		client = peer
	}
	encoded, err := client.Call(ctx, api.RouteStage, request.encoded)
	if err == nil {
		err = wire.Decode(encoded, &response)
	}
	return response, err
}

// handleStage serves api.RouteStage to the other replicas.
func (s *stager) handleStage(_ context.Context, encoded []byte) ([]byte, error) {
	var request api.StageRequest
	if err := wire.DecodeShared(encoded, &request); err != nil {
		return nil, err
	}
	isStaged, err := s.replica.store.StageValue(&request)
	return wire.Encode(&api.StageResponse{IsStaged: isStaged}), err
}

// releasePins deletes the values of refused and lost writes. Only the log's growth can end
// a pin, here and on the members, so it adds ticks to a quiet log.
func (s *stager) releasePins(ctx context.Context) error {
	r := s.replica
	sweepTime, unpinnedTime := time.Now(), time.Now()
	sweepSize, previousSize := r.store.Size(), r.store.Size()
	return wait.Repeat(ctx, sequencing.TimerInterval, func() error {
		size := r.store.Size()
		if time.Since(sweepTime) >= time.Second {
			s.lifetime.Store(staging.AdaptLifetime(s.lifetime.Load(), size-min(size, sweepSize)))
			if err := r.store.ReleasePins(size); err != nil {
				return err
			}
			if sweepTime, sweepSize = time.Now(), size; r.store.GetStagedBytes() == 0 {
				unpinnedTime = sweepTime
			}
		}
		hasUnusedPins := sweepTime.Sub(unpinnedTime) > min(unusedPinTimeout, r.config.Retention)
		if hasUnusedPins && size <= previousSize+1 && r.sequencer.checkServing() == nil && r.ledger.checkRetirement(true) == nil {
			r.submit(requestGroup{}, new(sequencing.Submission))
			r.node.FlushPeers()
		}
		previousSize = size
		return nil
	})
}
