package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// CreateSuccessor is Create for the servers and aggregators of the log that follows
// predecessor. The ledger and the owner stay those of genesis. A migration adds each node's initial state file.
func CreateSuccessor(directory string, description Description, genesis *protocol.Genesis, predecessor protocol.LogDescriptor) (*Deployment, []KeyFile, error) {
	switch {
	case description.Name != "" || !description.OwnerKey.IsZero() || len(description.Validators) > 0 || description.Ledger != Ledger{} || description.Generation > 0:
		return nil, nil, errors.New("a successor takes name, owner_key, ledger, validators and generation from the ledger; omit them")
	case description.SigningKey == predecessor.ServerKey:
		return nil, nil, fmt.Errorf("signing_key %s is the key of generation %d; expected a new key", description.SigningKey, predecessor.Generation)
	case description.Devnet && !genesis.Devnet:
		return nil, nil, errors.New("devnet is set, but the genesis file does not declare a devnet")
	}
	description.Name, description.OwnerKey, description.Generation = predecessor.Directory, predecessor.Owner, predecessor.Generation+1
	return create(directory, description, func(d *Deployment) (*protocol.Genesis, error) {
		configuration := d.BuildLogConfiguration()
		return genesis, configuration.Validate()
	})
}

// IsSuccessorFrom reports whether d is a successor with the nodes and keys that description gives.
func (d *Deployment) IsSuccessorFrom(description Description) bool {
	isSameKey := func(given, actual protocol.PublicKey) bool { return given.IsZero() || given == actual }
	return d.Description.Generation > 0 && isSameKey(description.SigningKey, d.Description.SigningKey) &&
		slices.EqualFunc(newDeployment("", description).Nodes, d.Nodes, func(given, actual *Node) bool {
			return given.Name == actual.Name && given.Host == actual.Host && cmp.Or(given.Port, actual.Port) == actual.Port && isSameKey(given.PublicKey, actual.PublicKey)
		})
}
