package deterministic

var archiveMutants = map[string]mutant{
	"archived_view_blocks_a_cold_start": {Progress, []patch{{continuityPath, "!errors.Is(err, api.ErrHashesArchived)", "!errors.Is(err, errors.ErrUnsupported)"}}},
	"archived_hash_halts_the_audit":     {Progress, []patch{{"internal/aggregator/audit/core.go", " && !IsArchived(err)", ""}}},
}
