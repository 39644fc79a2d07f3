package owner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/protocol"
)

// ErrNotApproved means that a request awaits further root keys.
var ErrNotApproved = errors.New("the request is not approved yet")

// CollectApprovals returns those of all copies of request in directory, or none if the directory has no owner policy.
// If they are too few, it makes sure that directory has the request, and returns ErrNotApproved.
func CollectApprovals(directory string, request Request) ([]protocol.Approval, error) {
	if request.CurrentPolicy.Sequence == 0 {
		return nil, nil
	}
	kind := "retirement"
	if request.Configuration != nil {
		kind = "configuration"
	}
	path := filepath.Join(directory, fmt.Sprintf("%s-%.8s.json", kind, request.GetFingerprint()))
	if err := request.Write(path, false); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var problems []error
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		if other, err := ReadRequest(filepath.Join(directory, file.Name())); err != nil {
			problems = append(problems, err)
		} else {
			request.Merge(other)
		}
	}
	if err := request.CheckApprovals(); err != nil {
		return nil, fmt.Errorf("%w: %w\nHave them run 'tallyrod owner sign %s' (fingerprint %s), put the signed copies into %s, and run this command again",
			ErrNotApproved, errors.Join(append([]error{err}, problems...)...), path, request.GetFingerprint(), directory)
	}
	return request.Approvals, nil
}
