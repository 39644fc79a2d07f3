package protocol

// RoutePing takes and returns an empty message. Every node answers it at once, however loaded it is.
const RoutePing = "/v1/ping"
