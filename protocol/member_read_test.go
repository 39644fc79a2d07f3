package protocol_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestReadQuorumNeedsOneRecordOnOneBranch(t *testing.T) {
	cosigners := protocol.Cosigners{Group: make(protocol.AggregatorGroup, 4)}
	newClaim := func(record, branch byte) protocol.RecordClaim {
		return protocol.RecordClaim{Kind: protocol.ClaimCurrent, RecordHash: protocol.Hash{record}, Anchor: protocol.TreeHead{Size: uint64(branch), Root: protocol.Hash{branch}}}
	}
	confirmed, left, right, other := newClaim(1, 0), newClaim(1, 1), newClaim(1, 2), newClaim(2, 0)
	absent, unavailable, pending := newClaim(0, 0), protocol.RecordClaim{Kind: protocol.ClaimUnavailable}, protocol.RecordClaim{Kind: protocol.ClaimDeletionPending}
	type claims = []protocol.RecordClaim
	for name, test := range map[string]struct {
		members             []claims
		isQuorum, isPending bool
	}{
		"one branch":                        {members: []claims{{left}, {left}, {left}}, isQuorum: true},
		"confirmed for some":                {members: []claims{{confirmed}, {left}, {confirmed}}, isQuorum: true},
		"one member behind":                 {members: []claims{{other}, {left}, {left}, {left}}, isQuorum: true},
		"two members":                       {members: []claims{{confirmed}, {confirmed}}},
		"two records":                       {members: []claims{{confirmed}, {confirmed}, {other}, {other}}},
		"one write on two branches":         {members: []claims{{left}, {left}, {right}, {right}}},
		"two branches and a false claim":    {members: []claims{{confirmed}, {left}, {right}}},
		"refusals are no absence":           {members: []claims{{absent}, {unavailable}, {pending}}},
		"pending deletion":                  {members: []claims{{confirmed}, {confirmed}, {pending}, {pending}}, isPending: true},
		"false claim of a pending deletion": {members: []claims{{pending}, {left}, {left}, {left}}, isQuorum: true},
		"another quorum for each key":       {members: []claims{{other, left}, {left, left}, {left, left}, {left, other}}},
	} {
		var responses []*protocol.MemberReadResponse
		for _, member := range test.members {
			responses = append(responses, &protocol.MemberReadResponse{Claims: member})
		}
		isQuorum, isPending := cosigners.FindReadQuorum(responses, 0, len(test.members[0])) != nil, cosigners.IsDeletionPending(responses, 0)
		if isQuorum != test.isQuorum || isPending != test.isPending {
			t.Errorf("%s: quorum is %t and pending is %t; expected %t and %t", name, isQuorum, isPending, test.isQuorum, test.isPending)
		}
	}
}

func TestReadQuorumSpansRoundsButCountsEachMemberOnce(t *testing.T) {
	cosigners := protocol.Cosigners{Group: make(protocol.AggregatorGroup, 4)}
	findRecord := func(recordsByMember ...[]byte) byte {
		responsesByMember := make([][]*protocol.MemberReadResponse, len(recordsByMember))
		for member, records := range recordsByMember {
			for _, record := range records {
				claims := []protocol.RecordClaim{{Kind: protocol.ClaimCurrent, RecordHash: protocol.Hash{record}}}
				responsesByMember[member] = append(responsesByMember[member], &protocol.MemberReadResponse{Claims: claims})
			}
		}
		if quorum := cosigners.FindQuorumAcrossRounds(responsesByMember); quorum != nil {
			return quorum[0].Claims[0].RecordHash[0]
		}
		return 0
	}
	if record := findRecord([]byte{1, 2, 3}, []byte{2, 3, 4}, []byte{3, 4, 5}, nil); record != 3 {
		t.Errorf("three members have agreed on record %d; expected 3", record)
	}
	if record := findRecord([]byte{1, 1, 1}, []byte{1, 2}, []byte{2, 3}, nil); record != 0 {
		t.Errorf("two members have agreed on record %d; expected no quorum", record)
	}
}

func TestMemberReadBindsItsRequest(t *testing.T) {
	key := protocol.GenerateKey()
	cosigners := protocol.Cosigners{Log: protocol.NewLog(protocol.LogDescriptor{}, nil), Group: protocol.AggregatorGroup{{PublicKey: key.Public()}, {PublicKey: protocol.GenerateKey().Public()}}}
	for name, change := range map[string]func(*protocol.MemberReadRequest, *protocol.MemberReadResponse, *int){
		"":      func(*protocol.MemberReadRequest, *protocol.MemberReadResponse, *int) {},
		"nonce": func(request *protocol.MemberReadRequest, _ *protocol.MemberReadResponse, _ *int) { request.Nonce[0]++ },
		"key": func(request *protocol.MemberReadRequest, _ *protocol.MemberReadResponse, _ *int) {
			request.Queries[0].Key = "other"
		},
		"anchor": func(_ *protocol.MemberReadRequest, response *protocol.MemberReadResponse, _ *int) {
			response.Claims[0].Anchor.Size++
		},
		"count": func(_ *protocol.MemberReadRequest, response *protocol.MemberReadResponse, _ *int) {
			response.Records = nil
		},
		"member": func(_ *protocol.MemberReadRequest, _ *protocol.MemberReadResponse, member *int) { *member = 1 },
	} {
		request, member := &protocol.MemberReadRequest{Queries: []protocol.KeyQuery{{Key: "key"}}}, 0
		response := &protocol.MemberReadResponse{Claims: []protocol.RecordClaim{{Kind: protocol.ClaimCurrent}}, Records: make([]protocol.MemberRecord, 1)}
		response.Signature = cosigners.SignMemberRead(request, response.Claims, key)
		change(request, response, &member)
		if err := cosigners.VerifyMemberRead(request, member, response); (err == nil) != (name == "") {
			t.Errorf("after changing %q, the error is %v", name, err)
		}
	}
}
