// Package protocol defines every Tallyrod message and the pure rules that all
// parties apply to them: hashing, signatures, proofs, the entry transition
// rule and evidence. It performs no I/O. docs/protocol.md specifies the same
// formats for other languages.
package protocol

// FormatVersion is the version of every signed and stored format in this package.
const FormatVersion = 1
