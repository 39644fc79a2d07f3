package protocol

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteMemberRead reads keys from a member of group 0, without the provider.
const RouteMemberRead = "/v1/member-read" // MemberReadRequest, MemberReadResponse

// MemberReadRequest is one of 2f+1 or more requests with the same nonce and keys.
type MemberReadRequest struct {
	Nonce   Hash
	Queries []KeyQuery
	// MaxValueBytes bounds the values in the response. The member omits those that do not fit.
	MaxValueBytes uint64
}

// Code implements wire.Message.
func (r *MemberReadRequest) Code(c *wire.Codec) {
	r.Nonce.Code(c)
	wire.List(c, &r.Queries, MaxRequestKeys)
	c.Uint(&r.MaxValueBytes)
}

// ClaimKind says whether a member vouches for the record of a key.
type ClaimKind uint8

// Kinds of a RecordClaim.
const (
	// ClaimCurrent: the record is the key's latest in the member's log, which has every head that the member has cosigned.
	ClaimCurrent ClaimKind = iota + 1
	// ClaimUnavailable: the member cannot vouch for the record now.
	ClaimUnavailable
	// ClaimDeletionPending: the member holds a deletion of the key, or a revocation of its publisher, that no confirmed head has applied.
	ClaimDeletionPending
)

// RecordClaim is what a member signs about one key.
type RecordClaim struct {
	Kind ClaimKind
	// RecordHash is zero for a key that was never written.
	RecordHash Hash
	// Anchor is the head that ends with the record's entry. It is zero if the member knows that entry to be confirmed.
	Anchor TreeHead
}

// Code implements wire.Message.
func (r *RecordClaim) Code(c *wire.Codec) {
	if wire.Enum(c, &r.Kind, ClaimDeletionPending); r.Kind == ClaimCurrent {
		r.RecordHash.Code(c)
		r.Anchor.Code(c)
	}
}

// MemberRecord is the unsigned content of a RecordClaim.
type MemberRecord struct {
	Record      *Write
	Endorsement *Endorsement
	Value       Bytes
}

// Code implements wire.Message.
func (r *MemberRecord) Code(c *wire.Codec) {
	wire.Optional(c, &r.Record)
	codeEndorsement(c, &r.Endorsement)
	wire.Bytes(c, &r.Value, MaxValueBytes)
}

// MemberReadResponse has one claim and one record for each key. The claims are of one state of the member's log.
type MemberReadResponse struct {
	Claims    []RecordClaim
	Signature Signature
	Records   []MemberRecord
}

// Code implements wire.Message.
func (r *MemberReadResponse) Code(c *wire.Codec) {
	wire.List(c, &r.Claims, MaxRequestKeys)
	r.Signature.Code(c)
	wire.List(c, &r.Records, MaxRequestKeys)
}

func (g *Cosigners) getMemberReadStatement(request *MemberReadRequest, claims []RecordClaim) []byte {
	return g.getStatement("member-read", &request.Nonce, Layout(func(c *wire.Codec) {
		for index := range claims {
			c.String(&request.Queries[index].Key, MaxKeyBytes)
			claims[index].Code(c)
		}
	}))
}

// SignMemberRead returns the signature of a MemberReadResponse.
func (g *Cosigners) SignMemberRead(request *MemberReadRequest, claims []RecordClaim, key *PrivateKey) Signature {
	return key.Sign(g.getMemberReadStatement(request, claims))
}

// VerifyMemberRead checks that member has signed the claims of response for request.
func (g *Cosigners) VerifyMemberRead(request *MemberReadRequest, member int, response *MemberReadResponse) error {
	if len(response.Claims) != len(request.Queries) || len(response.Records) != len(request.Queries) {
		return fmt.Errorf("member %d has answered with %d claims and %d records; expected %d", member, len(response.Claims), len(response.Records), len(request.Queries))
	}
	return g.verifyEncodedStatement(g.ConfigurationSequence, uint64(member), response.Signature, "member-read", g.getMemberReadStatement(request, response.Claims))
}

// FindReadQuorum takes the verified responses of distinct members to one request. It returns 2f+1 or more that agree
// on the keys from index begin up to end, or nil. Their records miss no confirmed write, and no migration drops one.
func (g *Cosigners) FindReadQuorum(responses []*MemberReadResponse, begin, end int) []*MemberReadResponse {
	for _, candidate := range responses {
		agreeing := slices.DeleteFunc(slices.Clone(responses), func(other *MemberReadResponse) bool {
			return !slices.EqualFunc(candidate.Claims[begin:end], other.Claims[begin:end], isSameRecord)
		})
		isQuorum := len(agreeing) >= g.Group.Quorum()
		for index := begin; index < end && isQuorum; index++ {
			isQuorum = g.hasCommonAnchor(agreeing, index)
		}
		if isQuorum {
			return agreeing
		}
	}
	return nil
}

// FindQuorumAcrossRounds is FindReadQuorum for all keys, and for each member's responses to several rounds of one read, oldest first.
// Members need not have a record at the same time: it misses no confirmed write if each of them had it at some time during the read.
func (g *Cosigners) FindQuorumAcrossRounds(responsesByMember [][]*MemberReadResponse) []*MemberReadResponse {
	for _, candidate := range slices.Concat(responsesByMember...) {
		var agreeing []*MemberReadResponse
		for _, responses := range responsesByMember {
			for _, other := range slices.Backward(responses) {
				if slices.EqualFunc(candidate.Claims, other.Claims, isSameRecord) {
					agreeing = append(agreeing, other)
					break
				}
			}
		}
		if quorum := g.FindReadQuorum(agreeing, 0, len(candidate.Claims)); quorum != nil {
			return quorum
		}
	}
	return nil
}

func isSameRecord(left, right RecordClaim) bool {
	return left.Kind == ClaimCurrent && right.Kind == ClaimCurrent && left.RecordHash == right.RecordHash
}

// hasCommonAnchor reports whether 2f+1 members have the record on one branch. The provider can propose one write on several.
func (g *Cosigners) hasCommonAnchor(responses []*MemberReadResponse, index int) bool {
	return slices.ContainsFunc(responses, func(candidate *MemberReadResponse) bool {
		memberCount := 0
		for _, other := range responses {
			if anchor := other.Claims[index].Anchor; anchor.Size == 0 || anchor == candidate.Claims[index].Anchor {
				memberCount++
			}
		}
		return memberCount >= g.Group.Quorum()
	})
}

// IsDeletionPending reports whether f+1 of responses, and so an honest member, say so about the key at index.
func (g *Cosigners) IsDeletionPending(responses []*MemberReadResponse, index int) bool {
	memberCount := 0
	for _, response := range responses {
		if response.Claims[index].Kind == ClaimDeletionPending {
			memberCount++
		}
	}
	return memberCount > len(g.Group)-g.Group.Quorum()
}

// FindAgreedRecord returns the record at index from a result of FindReadQuorum, with its value if a member has sent that.
// An honest member's record passes, so it fails only if more than f members are faulty.
func (l *Log) FindAgreedRecord(quorum []*MemberReadResponse, index int, key string) (agreed MemberRecord, err error) {
	recordHash := quorum[0].Claims[index].RecordHash
	if recordHash.IsZero() {
		return agreed, nil
	}
	for _, response := range quorum {
		sent := response.Records[index]
		if agreed.Record == nil && sent.Record != nil && sent.Record.Key == key && sent.Record.Hash() == recordHash && l.VerifyRecord(sent.Record, sent.Endorsement) == nil {
			agreed = MemberRecord{Record: sent.Record, Endorsement: sent.Endorsement}
		}
	}
	if agreed.Record == nil {
		return agreed, fmt.Errorf("no member has sent a valid record of key %q with the signed hash %s", key, recordHash)
	}
	for _, response := range quorum {
		if value := response.Records[index].Value; len(value) > 0 && agreed.Value == nil && HashBytes(value) == agreed.Record.ValueHash {
			agreed.Value = value
		}
	}
	return agreed, nil
}
