package protocol

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"sync"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxDirectoryNameBytes = 64

var directoryNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*$`)

// LogDescriptor fixes everything that the validity of a log depends on. Its hash
// is part of the origin in each checkpoint, so nobody can have a server's
// signatures judged under another owner or initial state.
type LogDescriptor struct {
	// Directory and Owner stay the same in every successor log.
	Directory string    `json:"directory"`
	Owner     PublicKey `json:"owner"`
	// Generation is 0 for the first log and grows by 1 with each successor.
	Generation uint64    `json:"generation"`
	ServerKey  PublicKey `json:"server_key"`
	// InitialStateRoot is the state before entry 0; zero for an empty directory.
	InitialStateRoot Hash `json:"initial_state_root"`
	// WriteNonce is in the Binding of each write of this log, so that no write of another log is valid in it.
	// It is 0 only in a log of an earlier release.
	WriteNonce uint64 `json:"write_nonce,omitempty" sample:"-"`
}

// boundDescriptorVersion is the format version of a descriptor with a WriteNonce.
const boundDescriptorVersion = 2

// Code implements wire.Message.
func (d *LogDescriptor) Code(c *wire.Codec) {
	version := uint64(FormatVersion)
	if d.WriteNonce != 0 {
		version = boundDescriptorVersion
	}
	if c.Uint(&version); version != FormatVersion && version != boundDescriptorVersion {
		c.Failf("format version %d is not supported; this release reads versions %d and %d", version, FormatVersion, boundDescriptorVersion)
	}
	if version == boundDescriptorVersion {
		codeWriteNonce(c, &d.WriteNonce)
	} else if c.Decoding() {
		d.WriteNonce = 0
	}
	c.String(&d.Directory, maxDirectoryNameBytes)
	d.Owner.Code(c)
	c.Uint(&d.Generation)
	d.ServerKey.Code(c)
	d.InitialStateRoot.Code(c)
}

// ComputeID returns the log ID.
func (d *LogDescriptor) ComputeID() Hash { return HashBytes(Statement("log", d)) }

// Validate checks the directory name and both keys.
func (d *LogDescriptor) Validate() error {
	if len(d.Directory) > maxDirectoryNameBytes || !directoryNamePattern.MatchString(d.Directory) {
		return fmt.Errorf("directory %q must match %s and have at most %d bytes", d.Directory, directoryNamePattern, maxDirectoryNameBytes)
	}
	if err := d.Owner.Validate(); err != nil {
		return fmt.Errorf("owner: %w", err)
	}
	if err := d.ServerKey.Validate(); err != nil {
		return fmt.Errorf("server_key: %w", err)
	}
	return nil
}

// Log signs and verifies the messages of one log. It is safe for concurrent use.
type Log struct {
	LogDescriptor
	ID          Hash
	DirectoryID Hash
	// Origin is the first line of each checkpoint: the directory name, "/" and the log ID.
	Origin string
	Cache  *SignatureCache
	// activationNonce replaces WriteNonce in the result of Activate.
	activationNonce uint64
	// policies ascend by sequence in the result of AtState.
	policies []*OwnerPolicy
	// learnedOwnerKeys is the set that LearnPolicy fills. Copies of a Log share it.
	learnedOwnerKeys *sync.Map
	// precedesFormat2 is set in the result of BeforeFormat2.
	precedesFormat2 bool
}

// NewLog derives the identifiers of descriptor. cache may be nil.
func NewLog(descriptor LogDescriptor, cache *SignatureCache) *Log {
	id := descriptor.ComputeID()
	name := Layout(func(c *wire.Codec) { c.String(&descriptor.Directory, maxDirectoryNameBytes) })
	return &Log{
		LogDescriptor: descriptor,
		ID:            id,
		DirectoryID:   HashBytes(Statement("directory", name, &descriptor.Owner)),
		Origin:        descriptor.Directory + "/" + id.String(),
		Cache:         cache,

		learnedOwnerKeys: new(sync.Map),
	}
}

// Checkpoint is a tree head signed by the server. A checkpoint held by a client is a view.
type Checkpoint struct {
	TreeHead
	Signature Signature `json:"signature"`
}

// Code implements wire.Message.
func (p *Checkpoint) Code(c *wire.Codec) {
	p.TreeHead.Code(c)
	p.Signature.Code(c)
}

// formatCheckpointBody returns the C2SP tlog-checkpoint text that the server signs.
func (l *Log) formatCheckpointBody(head TreeHead) []byte {
	return l.appendCheckpointBody(make([]byte, 0, 256), head)
}

func (l *Log) appendCheckpointBody(body []byte, head TreeHead) []byte {
	body = append(append(body, l.Origin...), '\n')
	body = append(strconv.AppendUint(body, head.Size, 10), '\n')
	return append(base64.StdEncoding.AppendEncode(body, head.Root[:]), '\n')
}

// SignCheckpoint signs head with the server's key.
func (l *Log) SignCheckpoint(head TreeHead, serverKey *PrivateKey) Checkpoint {
	return Checkpoint{TreeHead: head, Signature: serverKey.Sign(l.formatCheckpointBody(head))}
}

// VerifyCheckpoint checks the server's signature and that the size is from 1 to MaxTreeSize.
func (l *Log) VerifyCheckpoint(checkpoint Checkpoint) error {
	if checkpoint.Size == 0 || checkpoint.Size > MaxTreeSize {
		return fmt.Errorf("checkpoint size %d is outside 1 to %d", checkpoint.Size, uint64(MaxTreeSize))
	}
	if !l.Cache.Verify(l.ServerKey, l.formatCheckpointBody(checkpoint.TreeHead), checkpoint.Signature) {
		return fmt.Errorf("checkpoint of size %d is not signed by the server of %s", checkpoint.Size, l.Origin)
	}
	return nil
}

// FormatCheckpoint returns checkpoint as a C2SP signed note whose key name is the origin.
func (l *Log) FormatCheckpoint(checkpoint Checkpoint) []byte {
	signature := base64.StdEncoding.EncodeToString(append(l.computeKeyID(), checkpoint.Signature[:]...))
	return fmt.Appendf(l.formatCheckpointBody(checkpoint.TreeHead), "\n— %s %s\n", l.Origin, signature)
}

// FormatVerifierKey returns the C2SP verifier key of the notes from FormatCheckpoint.
func (l *Log) FormatVerifierKey() string {
	return fmt.Sprintf("%s+%x+%s", l.Origin, l.computeKeyID(), base64.StdEncoding.EncodeToString(l.encodeNoteKey()))
}

func (l *Log) encodeNoteKey() []byte {
	const ed25519SignatureType = 1
	return append([]byte{ed25519SignatureType}, l.ServerKey[:]...)
}

func (l *Log) computeKeyID() []byte {
	digest := HashBytes(append([]byte(l.Origin+"\n"), l.encodeNoteKey()...))
	return digest[:4:4]
}
