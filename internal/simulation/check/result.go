package check

import (
	"errors"
	"fmt"
	"slices"
)

// Result is the outcome of one named check.
type Result struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

// NewResult returns a failure that quotes err, or if that is nil a success with the formatted detail.
func NewResult(name string, err error, format string, arguments ...any) Result {
	if err != nil {
		return Result{Name: name, Detail: err.Error()}
	}
	return Result{Name: name, Passed: true, Detail: fmt.Sprintf(format, arguments...)}
}

// HaveAllPassed reports whether no result is a failure.
func HaveAllPassed(results []Result) bool {
	return !slices.ContainsFunc(results, func(result Result) bool { return !result.Passed })
}

// JoinFailures returns an error that names each failed check, or nil.
func JoinFailures(results []Result) (err error) {
	for _, result := range results {
		if !result.Passed {
			err = errors.Join(err, fmt.Errorf("check %s failed: %s", result.Name, result.Detail))
		}
	}
	return err
}

// failures counts the failures of one check and describes the first.
type failures struct {
	count int
	first string
}

func (f *failures) addf(format string, arguments ...any) {
	if f.count++; f.count == 1 {
		f.first = fmt.Sprintf(format, arguments...)
	}
}

func (f *failures) merge(other failures) {
	if f.count == 0 {
		f.first = other.first
	}
	f.count += other.count
}

// getResult returns the first failure, or else the description of what was checked.
func (f *failures) getResult(name, format string, arguments ...any) Result {
	switch f.count {
	case 0:
		return Result{Name: name, Passed: true, Detail: fmt.Sprintf(format, arguments...)}
	case 1:
		return Result{Name: name, Detail: f.first}
	default:
		return Result{Name: name, Detail: fmt.Sprintf("%s (first of %d failures)", f.first, f.count)}
	}
}
