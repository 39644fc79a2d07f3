package protocol

// ReleaseVersion is the version of the command and of both SDKs.
const ReleaseVersion = "0.4.0"
