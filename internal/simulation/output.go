package simulation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/verify"
)

// Subdirectories of the output directory.
const (
	VerdictsDirectoryName = "verdicts"
	logsDirectoryName     = "logs"
	profilesDirectoryName = "profiles"
)

const (
	maxProfileDuration = time.Minute
	exportTimeout      = time.Minute
)

// outputNames are what a run writes. The cluster's keys and data are there only while it runs.
var outputNames = []string{
	deployment.GenesisFileName, report.FileName, history.FileName,
	VerdictsDirectoryName, logsDirectoryName, profilesDirectoryName, devnet.NodesDirectoryName,
}

// CheckOutputDirectory returns an error if a run would overwrite something in
// directory. A conviction cannot be made again, so an earlier run is never replaced.
func CheckOutputDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("output directory: %w", err)
	}
	for _, entry := range entries {
		if slices.Contains(outputNames, entry.Name()) {
			return fmt.Errorf("output directory %s already has %s; delete it or choose another directory", directory, entry.Name())
		}
	}
	return nil
}

func prepareOutputDirectory(directory string) error {
	if err := CheckOutputDirectory(directory); err != nil {
		return err
	}
	return os.MkdirAll(directory, 0o755)
}

// writeVerdictFiles exports every final verdict and conviction, and verifies each file against genesis.json alone.
func (r *run) writeVerdictFiles(ctx context.Context) check.Result {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	reader := verdicts.NewReader(r.cluster.Genesis, r.cluster.Ledger)
	entries, err := reader.List(ctx)
	var paths []string
	if err == nil {
		paths, err = reader.WriteFiles(ctx, r.getPath(VerdictsDirectoryName), entries...)
	}
	if err == nil && len(paths) == 0 {
		err = errors.New("the ledger has no final verdict")
	}
	for _, path := range paths {
		_, fileErr := VerifyFile(r.OutputDirectory, path)
		err = errors.Join(err, fileErr)
	}
	return check.NewResult("verdict_files", err, "%d verify offline", len(paths))
}

// VerifyFile checks the verdict file at path against the genesis file in outputDirectory.
func VerifyFile(outputDirectory, path string) (*verify.Result, error) {
	genesis, err := deployment.LoadGenesis(filepath.Join(outputDirectory, deployment.GenesisFileName))
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result, err := verify.Check(genesis, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// writeProfiles profiles the nodes and this process from the start of the load. A node that a fault kills has no profile.
func (r *run) writeProfiles(ctx context.Context) error {
	directory, duration := r.getPath(profilesDirectoryName), min(r.Scenario.Duration, maxProfileDuration)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, "clients-cpu.pprof"))
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := r.cluster.SaveCPUProfiles(ctx, r.cluster.Nodes, duration, directory); err != nil {
		r.printProgress("some CPU profiles are missing: %v", err)
	}
	pprof.StopCPUProfile()
	return file.Close()
}
