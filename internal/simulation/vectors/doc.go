// Package vectors keeps the TypeScript SDK byte-compatible with the Go code. Its
// test builds valid and invalid messages, records how the Go code judges each,
// and fails if sdk/typescript/test/vectors.json differs. To rewrite that file:
//
//	go test ./internal/simulation/vectors -update
package vectors
