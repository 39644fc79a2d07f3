// Package mockprovider has only tests. They run real validators, three real aggregators and the Go SDK on
// loopback against a mock provider, which also controls the fourth aggregator and anonymous clients.
// The mock follows docs/protocol.md, docs/contract.md and docs/confirmation.md, and shares no code with the server.
//
// The tests with a cluster need TALLYROD_LONG_TESTS. By default they use short blocks and check outcomes.
// With -full they use the default ledger parameters, add the cases that generate load, and also check the documented deadlines.
package mockprovider
