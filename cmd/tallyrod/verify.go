package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

func init() { registerCommand(groupAudit, newVerifyCommand) }

// verifyResult is the output of verify with --json.
type verifyResult struct {
	Valid       bool     `json:"valid"`
	Explanation []string `json:"explanation,omitempty"`
	// Record is set for a valid verdict file.
	Record *protocol.Record `json:"record,omitempty"`
	Error  string           `json:"error,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "verify FILE --genesis FILE",
		Short: "Check a verdict file or an attestation proof offline",
		Long: `Check a file from 'tallyrod verdicts export' or 'tallyrod attestation prove'
without any network access, and explain what it proves. The genesis file is the
only source of trust. FILE may be - for standard input.

Exit codes: 0 valid, 1 invalid, 2 a file cannot be read.`,
		Example: "  tallyrod verify conviction-0.json --genesis genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if genesisPath == "" {
				return newUsageError("--genesis is required")
			}
			genesis, err := deployment.LoadGenesis(genesisPath)
			if err != nil {
				return markUsageError(err)
			}
			content, err := readProofFile(command, arguments[0])
			if err != nil {
				return markUsageError(err)
			}
			result, err := checkProofFile(genesis, content)
			if err != nil {
				if isJSONOutput(command) {
					_ = printResult(command, verifyResult{Error: err.Error()}, "")
				}
				return fmt.Errorf("%s is invalid: %w", arguments[0], err)
			}
			return printResult(command, result, "The file is valid.\n"+strings.Join(result.Explanation, "\n"))
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `file` of the ledger (required)")
	return command
}

// readProofFile stops one byte past the limit, which package verify then reports.
func readProofFile(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInput(command, []string{path})
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(io.LimitReader(input, verify.MaxFileBytes+1))
}

func checkProofFile(genesis *protocol.Genesis, content []byte) (*verifyResult, error) {
	if verify.IsAttestationFile(content) {
		file, err := verify.CheckAttestation(genesis, content)
		if err != nil {
			return nil, err
		}
		return &verifyResult{Valid: true, Explanation: file.Explain()}, nil
	}
	result, err := verify.Check(genesis, content)
	if err != nil {
		return nil, err
	}
	return &verifyResult{Valid: true, Explanation: result.Explain(), Record: &result.Record}, nil
}
