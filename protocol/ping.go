package protocol

// RoutePing takes and returns an empty message. Every node answers it without queueing it.
const RoutePing = "/v1/ping"
