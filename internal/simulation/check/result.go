package check

import "slices"

// Result is the outcome of one named check.
type Result struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

// HaveAllPassed reports whether no result is a failure.
func HaveAllPassed(results []Result) bool {
	return !slices.ContainsFunc(results, func(result Result) bool { return !result.Passed })
}
