package diagnosis

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// nodeTimeout is the time after which a node counts as unreachable.
const nodeTimeout = 2 * time.Second

// Audit is the latest log's contract state.
type Audit struct {
	TipHeight, FinalHeight uint64
	Tip, Final             *contract.LogState
}

// DecodeAudit returns the audit of the log that is the latest in update's final state.
func DecodeAudit(update *rpc.Update) (*Audit, error) {
	tip, tipErr := contract.DecodeState(update.Tip.State)
	final, finalErr := contract.DecodeState(update.Final.State)
	if err := errors.Join(tipErr, finalErr); err != nil {
		return nil, err
	}
	audit := &Audit{TipHeight: update.Tip.Header.Height, FinalHeight: update.Final.Header.Height, Final: final.LatestLog()}
	if audit.Tip = tip.FindLog(audit.Final.ID); audit.Tip == nil {
		audit.Tip = audit.Final
	}
	return audit, nil
}

// FetchAudit returns the audit as soon as more than a third of the validators have answered.
func FetchAudit(ctx context.Context, ledger *rpc.Client) (*Audit, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first *rpc.Update
	if err := ledger.FollowStates(ctx, func(update rpc.Update) { first = &update; cancel() }); first == nil {
		return nil, err
	}
	return DecodeAudit(first)
}

// Report is a node's unsigned status.
type Report[Status any] struct {
	protocol.Endpoint
	// Status is nil if the node is unreachable.
	Status *Status
}

// ValidatorStatus is what one validator answers.
type ValidatorStatus struct {
	api.Status
	RefusesWrites bool
	// LogStatus is verified, or nil.
	LogStatus *protocol.LogStatus
}

// Observation is the input of a diagnosis.
type Observation struct {
	Genesis *protocol.Genesis
	// Audit is the last known one, or nil.
	Audit            *Audit
	Validators       []Report[ValidatorStatus]
	Servers          []Report[server.Status]
	AggregatorGroups [][]Report[aggregator.Status]
	// AreConfirmationsMissing says that a server has a checkpoint, and that none provides a confirmation.
	AreConfirmationsMissing bool
	// NotReadyReasons maps the URL of each server and aggregator whose /readyz returns 503 to that body.
	NotReadyReasons map[string]string
}

// Observer asks every node for its status.
type Observer struct {
	Genesis *protocol.Genesis
	Ledger  *rpc.Client
	// EndpointOverrides is that of client.yaml.
	EndpointOverrides map[string]string
}

// Observe takes at most nodeTimeout. Without audit, it asks the nodes of the genesis file.
func (o Observer) Observe(ctx context.Context, audit *Audit) *Observation {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	servers, groups := o.Genesis.Log.Servers, o.Genesis.Log.AggregatorGroups
	if audit != nil {
		servers, groups = audit.Tip.LatestConfiguration().Servers, audit.Tip.ConfigurationAt(audit.Tip.NextEpoch).AggregatorGroups
	}
	var calls sync.WaitGroup
	observation := &Observation{
		Genesis: o.Genesis, Audit: audit,
		Validators: startCalls(&calls, o.Genesis.Validators, func(index int) *ValidatorStatus { return o.fetchValidatorStatus(ctx, index) }),
		Servers: startCalls(&calls, servers, func(index int) *server.Status {
			return fetchServerStatus(ctx, servers[index].Override(o.EndpointOverrides))
		}),
	}
	for _, group := range groups {
		observation.AggregatorGroups = append(observation.AggregatorGroups, startCalls(&calls, group, func(index int) *aggregator.Status {
			return fetchJSON[aggregator.Status](ctx, group[index].Override(o.EndpointOverrides), aggregator.StatusPath)
		}))
	}
	probes := startCalls(&calls, servers, func(index int) *bool { return probeConfirmation(ctx, servers[index].Override(o.EndpointOverrides)) })
	nodes := slices.Concat(servers, []protocol.Endpoint(slices.Concat(groups...)))
	readiness := startCalls(&calls, nodes, func(index int) *string { return fetchNotReadyReason(ctx, nodes[index].Override(o.EndpointOverrides)) })
	calls.Wait()
	observation.NotReadyReasons = map[string]string{}
	for _, report := range readiness {
		if report.Status != nil {
			observation.NotReadyReasons[report.URL] = *report.Status
		}
	}
	confirming, _ := splitReports(probes, func(isConfirmed *bool) bool { return *isConfirmed })
	refusing, _ := splitReports(probes, func(isConfirmed *bool) bool { return !*isConfirmed })
	observation.AreConfirmationsMissing = len(confirming) == 0 && len(refusing) > 0
	return observation
}

// fetchNotReadyReason returns nil for a node that is ready or unreachable.
func fetchNotReadyReason(ctx context.Context, endpoint protocol.Endpoint) *string {
	_, err := transport.Get(ctx, endpoint, node.ReadinessPath)
	if refusal, found := errors.AsType[*protocol.Error](err); found && refusal.Code == protocol.CodeUnavailable {
		return &refusal.Message
	}
	return nil
}

// probeConfirmation reports whether a server answers a request for the confirmation of its latest checkpoint. It returns nil without a checkpoint.
func probeConfirmation(ctx context.Context, endpoint protocol.Endpoint) *bool {
	client, err := transport.NewClient(endpoint, transport.ClientOptions{})
	if err != nil {
		return nil
	}
	defer client.Close()
	var latest protocol.ProofResponse
	if transport.CallWire(ctx, client, protocol.RouteProof, new(protocol.ProofRequest), &latest) != nil || latest.Checkpoint.Size == 0 {
		return nil
	}
	return new(transport.CallWire(ctx, client, protocol.RouteConfirmation, &latest.Checkpoint.TreeHead, new(protocol.DetachedConfirmation)) == nil)
}

func startCalls[Status any](calls *sync.WaitGroup, endpoints []protocol.Endpoint, fetchStatus func(index int) *Status) []Report[Status] {
	reports := make([]Report[Status], len(endpoints))
	for index, endpoint := range endpoints {
		calls.Go(func() { reports[index] = Report[Status]{endpoint, fetchStatus(index)} })
	}
	return reports
}

func fetchJSON[Status any](ctx context.Context, endpoint protocol.Endpoint, path string) (status *Status) {
	if content, err := transport.Get(ctx, endpoint, path); err != nil || json.Unmarshal(content, &status) != nil {
		return nil
	}
	return status
}

// roleEdge marks an entry of the configuration's servers that has no status, only readiness.
const roleEdge server.Role = "edge"

func fetchServerStatus(ctx context.Context, endpoint protocol.Endpoint) *server.Status {
	if status := fetchJSON[server.Status](ctx, endpoint, server.StatusPath); status != nil {
		return status
	}
	if _, err := transport.Get(ctx, endpoint, node.ReadinessPath); err != nil {
		return nil
	}
	return &server.Status{Role: roleEdge}
}

func (o Observer) fetchValidatorStatus(ctx context.Context, validator int) *ValidatorStatus {
	status, err := o.Ledger.GetStatus(ctx, validator, api.StatusRequest{FromHeight: new(uint64(wire.MaxUint))})
	if err != nil {
		return nil
	}
	result := &ValidatorStatus{Status: *status}
	result.LogStatus, _ = o.Ledger.GetLogStatus(ctx, validator) // another validator's suffices
	// A validator that takes writes calls the empty transaction invalid.
	result.RefusesWrites = protocol.HasCode(o.Ledger.SubmitTo(ctx, validator, nil), protocol.CodeUnavailable)
	return result
}
