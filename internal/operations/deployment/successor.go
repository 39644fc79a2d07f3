package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

// CreateSuccessor is Create for the servers and aggregators of the log that follows
// predecessor. The ledger and the owner stay those of genesis. A migration adds each node's initial state file.
func CreateSuccessor(directory string, description Description, genesis *protocol.Genesis, predecessor protocol.LogDescriptor) (*Deployment, []KeyFile, error) {
	if err := description.completeSuccessor(genesis, predecessor, predecessor.Generation+1); err != nil {
		return nil, nil, err
	}
	return create(directory, description, func(d *Deployment) (*protocol.Genesis, error) {
		configuration := d.BuildLogConfiguration()
		return genesis, configuration.Validate()
	})
}

// completeSuccessor checks the user's description of generation, and adds the fields that come from latest, the ledger's latest log.
func (d *Description) completeSuccessor(genesis *protocol.Genesis, latest protocol.LogDescriptor, generation uint64) error {
	switch {
	case d.Name != "" || !d.OwnerKey.IsZero() || len(d.Validators) > 0 || d.Ledger != Ledger{} || d.Generation > 0:
		return errors.New("a successor takes name, owner_key, ledger, validators and generation from the ledger; omit them")
	case generation > latest.Generation && d.SigningKey == latest.ServerKey:
		return fmt.Errorf("signing_key %s is the key of generation %d; expected a new key", d.SigningKey, latest.Generation)
	case d.Devnet && !genesis.Devnet:
		return errors.New("devnet is set, but the genesis file does not declare a devnet")
	}
	d.FormatVersion, d.Name, d.OwnerKey, d.Generation = protocol.FormatVersion, latest.Directory, latest.Owner, generation
	return d.validate()
}

// OpenSuccessor is CreateSuccessor, unless an earlier run has written directory. It then checks description in
// the same way, and loads that deployment if description gives the same one. latest is the ledger's latest log.
// The key files are then those that their holders still have to provide.
func OpenSuccessor(directory string, description Description, genesis *protocol.Genesis, latest protocol.LogDescriptor) (*Deployment, []KeyFile, error) {
	existing, err := Load(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return CreateSuccessor(directory, description, genesis, latest)
	} else if err != nil {
		return nil, nil, err
	}
	stored := existing.Description
	if existing.Genesis.ID() != genesis.ID() || stored.Generation < max(1, latest.Generation) {
		return nil, nil, fmt.Errorf("%s holds generation %d of ledger %.16s; expected generation %d of ledger %.16s, so use another --output-directory",
			directory, stored.Generation, existing.Genesis.ID(), latest.Generation+1, genesis.ID())
	}
	// An omitted key is the one that the earlier run generated.
	description.SigningKey, description.ControlKey = cmp.Or(description.SigningKey, stored.SigningKey), cmp.Or(description.ControlKey, stored.ControlKey)
	if err := description.completeSuccessor(genesis, latest, stored.Generation); err != nil {
		return nil, nil, err
	}
	described := newDeployment(directory, description)
	for index := range min(len(described.Nodes), len(existing.Nodes)) {
		described.Nodes[index].PublicKey = cmp.Or(described.Nodes[index].PublicKey, existing.Nodes[index].PublicKey)
	}
	if err := described.assignPorts(); err != nil {
		return nil, nil, err
	}
	if names := listDifferentFields(reflect.ValueOf(described.Description), reflect.ValueOf(stored)); len(names) > 0 {
		return nil, nil, fmt.Errorf("%s holds a deployment with other values of %s; restore them to resume, or use another --output-directory", directory, strings.Join(names, ", "))
	}
	keyFiles, err := existing.assignKeys()
	return existing, slices.DeleteFunc(keyFiles, func(file KeyFile) bool {
		_, err := os.Lstat(file.Path)
		return err == nil
	}), err
}

// listDifferentFields returns the YAML names of the fields in which two structures of one type differ.
func listDifferentFields(left, right reflect.Value) (names []string) {
	for field, value := range left.Fields() {
		other := right.FieldByIndex(field.Index)
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); field.Anonymous {
			names = append(names, listDifferentFields(value, other)...)
		} else if !reflect.DeepEqual(value.Interface(), other.Interface()) {
			names = append(names, name)
		}
	}
	return names
}
