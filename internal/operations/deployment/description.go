// Package deployment generates the genesis file and the configuration of every
// node from a description of hosts and public keys.
package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Description lists the parties of a deployment. An omitted public key is
// generated, and its private key is written beside the configuration.
type Description struct {
	// FormatVersion may be omitted; it is then 1.
	FormatVersion uint64 `yaml:"format_version,omitempty"`
	// Name names the audited directory, and starts the origin of each checkpoint.
	Name     string             `yaml:"name"`
	OwnerKey protocol.PublicKey `yaml:"owner_key,omitzero"`
	// SigningKey signs checkpoints. All servers share its private key.
	SigningKey protocol.PublicKey `yaml:"signing_key,omitzero"`
	// Devnet lets the holder of ControlKey inject faults. It is off by default
	// because that key can halt the audit; turn it on only for fault tests (journal/devnet.md).
	Devnet     bool               `yaml:"devnet,omitempty"`
	ControlKey protocol.PublicKey `yaml:"control_key,omitzero"`
	// Generation is set by a migration, in the deployment of a successor log.
	Generation uint64 `yaml:"generation,omitempty"`
	Settings   `yaml:",inline"`

	Validators []Member `yaml:"validators"`
	// Servers are the 3 or 5 Raft voters.
	Servers          []Member   `yaml:"servers"`
	ReadReplicas     []Member   `yaml:"read_replicas,omitempty"`
	Edges            []Member   `yaml:"edges,omitempty"`
	AggregatorGroups [][]Member `yaml:"aggregator_groups"`
}

// Settings apply to all nodes. A zero field selects the default.
type Settings struct {
	Ledger Ledger `yaml:"ledger,omitempty"`
	// Plaintext is node.Config.Plaintext. It needs loopback hosts.
	Plaintext bool `yaml:"plaintext,omitempty"`
	// SignsUnconfirmed sets server.Config.SignsUnconfirmed.
	SignsUnconfirmed bool `yaml:"signs_unconfirmed,omitempty"`
	// TickInterval is that of the servers and the edges.
	TickInterval time.Duration `yaml:"tick_interval,omitempty"`
	// Retention is how long servers and aggregators keep audited entries and attestations.
	Retention time.Duration `yaml:"retention,omitempty"`
}

// Ledger is protocol.LedgerParameters with optional fields.
type Ledger struct {
	Finality          protocol.FinalityMode `yaml:"finality,omitempty"`
	BlockInterval     time.Duration         `yaml:"block_interval,omitempty"`
	WritesPerBlock    uint64                `yaml:"writes_per_block,omitempty"`
	ConfirmationDepth uint64                `yaml:"confirmation_depth,omitempty"`
	EpochBlocks       uint64                `yaml:"epoch_blocks,omitempty"`
	WindowBlocks      uint64                `yaml:"window_blocks,omitempty"`
	DeadlineBlocks    uint64                `yaml:"deadline_blocks,omitempty"`
}

// ApplyTo returns defaults with every field that l sets replaced, and validates the result.
func (l Ledger) ApplyTo(defaults protocol.LedgerParameters) (protocol.LedgerParameters, error) {
	if l.BlockInterval < 0 || l.BlockInterval%time.Millisecond != 0 {
		return defaults, fmt.Errorf("block_interval is %s; expected a positive whole number of milliseconds", l.BlockInterval)
	}
	parameters := protocol.LedgerParameters{
		Finality:            cmp.Or(l.Finality, defaults.Finality),
		BlockIntervalMillis: cmp.Or(uint64(l.BlockInterval.Milliseconds()), defaults.BlockIntervalMillis),
		WritesPerBlock:      cmp.Or(l.WritesPerBlock, defaults.WritesPerBlock),
		ConfirmationDepth:   cmp.Or(l.ConfirmationDepth, defaults.ConfirmationDepth),
		EpochBlocks:         cmp.Or(l.EpochBlocks, defaults.EpochBlocks),
		WindowBlocks:        cmp.Or(l.WindowBlocks, defaults.WindowBlocks),
		DeadlineBlocks:      cmp.Or(l.DeadlineBlocks, defaults.DeadlineBlocks),
	}
	return parameters, parameters.Validate()
}

// Member is the address and the key of one node.
type Member struct {
	// Host is the DNS name or IP address at which others reach the node.
	Host string `yaml:"host"`
	// Port is the public port. The default is the role's first port, plus 2 for
	// each earlier node of that role on the same host.
	Port uint16 `yaml:"port,omitempty"`
	// PeerPort is the port for other nodes (default: Port+1).
	PeerPort uint16 `yaml:"peer_port,omitempty"`
	// AdminPort is the loopback port of /metrics (default: 1,000 above a default Port, and otherwise a free one).
	AdminPort uint16 `yaml:"admin_port,omitempty"`
	// ListenHost is the address to bind (default: Host if it is loopback, otherwise all interfaces).
	ListenHost string             `yaml:"listen_host,omitempty"`
	PublicKey  protocol.PublicKey `yaml:"public_key,omitzero"`
}

// ParseMember parses HOST[:PORT][=PUBLIC_KEY].
func ParseMember(text string) (Member, error) {
	address, key, hasKey := strings.Cut(strings.TrimSpace(text), "=")
	member := Member{Host: strings.Trim(address, "[]")}
	if host, port, err := net.SplitHostPort(address); err == nil {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return member, fmt.Errorf("%q: port is %q; expected 1 to 65535", text, port)
		}
		member.Host, member.Port = host, uint16(number)
	}
	if hasKey {
		if err := member.PublicKey.UnmarshalText([]byte(key)); err != nil {
			return member, fmt.Errorf("%q: public key: %w", text, err)
		}
	}
	return member, member.validateHosts()
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func (m *Member) validateHosts() error {
	for _, host := range []string{m.Host, cmp.Or(m.ListenHost, m.Host)} {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("host %q is not a DNS name or an IP address", host)
		}
	}
	if net.ParseIP(m.Host).IsUnspecified() {
		return fmt.Errorf("host %q is not reachable; it belongs in listen_host", m.Host)
	}
	return nil
}

func (m *Member) getListenHost() string {
	if m.ListenHost == "" && framing.IsLoopbackHost(m.Host) {
		return m.Host
	}
	return m.ListenHost
}

// GetAdminAddress returns the host:port of /metrics on the node's own machine, or "" if the node chooses a free port.
func (m *Member) GetAdminAddress() string {
	if m.AdminPort == 0 {
		return ""
	}
	if host := m.getListenHost(); framing.IsLoopbackHost(host) {
		return joinHostPort(host, m.AdminPort)
	}
	return joinHostPort("127.0.0.1", m.AdminPort)
}

func joinHostPort(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// validate checks what protocol.Genesis.Validate does not.
func (d *Description) validate() error {
	switch {
	case d.Name == "":
		return errors.New("name is required")
	case len(d.Servers) != 3 && len(d.Servers) != 5:
		return fmt.Errorf("servers has %d entries; expected 3 or 5", len(d.Servers))
	case len(d.Edges) > protocol.MaxEdges:
		return fmt.Errorf("edges has %d entries; the limit is %d", len(d.Edges), protocol.MaxEdges)
	case !d.ControlKey.IsZero() && !d.Devnet:
		return errors.New("control_key is set, but devnet is not")
	case d.TickInterval < 0 || d.TickInterval > time.Second:
		return fmt.Errorf("tick_interval is %s; expected 0 to 1s", d.TickInterval)
	case d.Retention < 0:
		return fmt.Errorf("retention is %s; expected a positive duration", d.Retention)
	}
	return nil
}
